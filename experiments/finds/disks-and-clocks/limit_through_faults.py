#!/usr/bin/env python3
"""With payment down, the backlog must reach 90% of its limit and never pass it, and no key with an order is refused, through clock steps and bad disks."""
from base import *
own_namespaces()
import random


def story(c):
    equip(c, disks=True)
    c.data = lambda n: c.dir + "/disk-%d/data" % n
    for n in range(3): small_disk(c.folder("disk-%d" % n), "400m")
    c.begin()
    c.charged([c.accepted("first%d" % n, "k") for n in range(12)])
    c.faults("payment", {"fault": "refuse"})
    made, codes, wrong, over = {}, collections.Counter(), [], threading.Event()
    def buyer():
        while not over.wait(.2):
            key = random.choice(list(made)) if made and random.random() < .4 else uuid7()
            had = made.get(key)
            status, view = c.place(key, key, random.randrange(3), 60)
            codes[view.get("code", status)] += 1
            if had and (view.get("id") != had["id"] or view["attempt"] < had["attempt"]): wrong.append(view)
            if status == 202: made[key] = view
    threads = [threading.Thread(target=buyer, daemon=True) for _ in range(8)]
    for t in threads: t.start()
    for turn, fault in enumerate("kill hang wipe fill crawl all".split()):
        n = turn % 3
        c.clock(n, [7200, -7200, 777600, -777600, 45, -45][turn])
        time.sleep(5)
        if fault in ("kill", "wipe"): c.kill(n)
        if fault == "wipe": c.empty(n)
        if fault == "all": c.kill()
        if fault in ("hang", "crawl"): c.disk(n, HANG if fault == "hang" else DELAY, ALL, c.data(n) + "/*", 900)
        if fault == "fill": subprocess.run("cat /dev/zero >filler; sleep 5; rm filler", shell=True, cwd=c.dir + "/disk-%d" % n, stderr=subprocess.DEVNULL)
        time.sleep(6)
        c.mend()
        c.start(*(m for m in range(3) if m not in c.running()))
        c.ready(0, 1, 2)
    time.sleep(5)
    over.set()
    for t in threads: t.join()
    counted = c.insist("GET", "/v1/cluster")[1]["backlog"]["moving"]
    say(len(made), "accepted,", counted, "counted,", dict(codes), wrong[:2])
    c.faults("payment")
    for order in made.values(): c.reach(order, 100, charge="charged")
    if wrong or counted != len(made) or not 540 <= counted <= 600: return "the limit or a key did not hold"


main(story, shards=3, backlog_limit=600)
