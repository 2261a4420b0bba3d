#!/usr/bin/env python3
"""Each provider has three regions, so some of the four shards call two. An order is charged in the first region. All nodes then start on older folders
while that region is down, and the backlog fills. The order's key may not be refused. With --control all regions are down."""
from common import *
REGIONS = {"payment": (180, 181, 182), "warehouse": (183, 184, 185)}


def story(c):
    def start(regions):
        for name, ports in REGIONS.items():
            c.options[name + "-url"] = urls = ",".join(map(c.url, ports))
            for n in regions:
                c.spawn(name + str(n), "simulate", name, "--port", str(PORT + ports[n]), "--data-dir", c.dir + "/%s%d" % (name, n), "--regions", urls, "--region", str(n))
    start((0, 1, 2))
    c.run("init", "--config", c.config(0), "--data-dir", c.data(0))
    up = lambda: (c.start(0, 1, 2), c.ready(0, 1, 2))
    up()
    names = ["c%d" % n for n in range(40)]
    c.charged([c.accepted(name, "kept") for name in names])
    calls = lambda caller: call(PORT + 180, "GET", "/v1/calls?after=&cursor=&caller=" + urllib.parse.quote(caller, safe=""))[1]["calls"]
    [caller] = [each["caller"] for each in call(PORT + 180, "GET", "/v1/fences?prefix=")[1]["fences"] if "/s1/" in each["caller"]]
    ada = calls(caller)[0]["customer"]
    c.stop()
    for n in range(3): subprocess.run(["cp", "-a", "--sparse=always", c.data(n), c.data(n) + ".old"], check=True)
    up()
    [paid] = c.charged([c.accepted(ada, "paid")])
    c.kill()
    c.empty(0, 1, 2)
    for n in range(3): os.rename(c.data(n) + ".old", c.data(n))
    down = (0, 1, 2) if CONTROL else (0,)
    c.kill(*(name + str(n) for name in REGIONS for n in down))
    up()
    time.sleep(5)
    say("new keys got", dict(collections.Counter(parallel(lambda n: c.place(ada, "new%d" % n, seconds=0)[1].get("code", "accepted"), range(480), 8))))
    status, answer = c.place(ada, "paid", seconds=0)
    say("the charged key got", status, answer.get("code"), answer.get("detail"))
    start(down)
    time.sleep(8)
    c.operate("recover", check=False)
    say("after recovery its order reads", brief(c.read(paid)[1]))
    return answer.get("code") == "backlog_full" and "a key with a charged order was refused"


main(story, backlog_limit=400, shards=4)
