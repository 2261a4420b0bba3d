#!/usr/bin/env python3
"""Numbers 5, 7 and 13, and what `status` says of a node that waits. With --control no node is cut off."""
from common import *


def story(c):
    away = relay_links(c)
    c.begin()
    order = c.bought("ada")[0]
    CONTROL or away.add(2), time.sleep(4)
    old, new = c.operator, secrets.token_hex(24)
    c.operate("settings", "operator-key=%s,%s" % (new, old))
    c.operator = new
    c.operate("settings", "operator-key=" + new)
    time.sleep(15)
    paths = "/v1/settings", "/v1/cluster", c.path("ada", order["id"])
    answers = lambda node: [c.ask("GET", path, node=node, bearer=old)[0] for path in paths]
    expect("13. The old key at a sound node", answers(0), [401] * 3)
    say("13. At the node that is cut off:", dict(zip(paths, answers(2))))
    threading.Timer(1, away.clear).start()
    threading.Thread(target=lambda: say("13. A setting that waits there:", c.ask("PATCH", "/v1/settings", {"backlog_limit": 7777}, node=2, bearer=old)[0])).start()
    seen = collections.Counter()
    for n in range(100):
        threading.Timer(n / 20, lambda n=n: seen.update([c.ask("POST", paths[2] + "/refunds", {"amount": 1}, "r%d" % n, node=2, bearer=old)[0]])).start()
    time.sleep(12)
    expect("13. The old key has changed a setting", c.ask("GET", "/v1/settings")[1].get("backlog_limit") == 7777, False)
    say("13. Refunds with the old key as the node returns:", dict(seen))
    expect("13. Of those were accepted", seen[202], 0)
    expect("13. Afterwards", answers(2) + answers(0), [401] * 6)
    c.kill(2), c.kill(1), c.start(1), time.sleep(20)
    expect("5. A node that starts with one peer is ready", call(PORT + 1, "GET", "/readyz")[0], 503)
    status = c.operate("status", check=False)[1]
    say(status)
    expect("`status` names the missing peer", "waiting for node 2" in status, True)
    c.start(2), c.ready(0, 1, 2)
    expect("7. The shard answers with no `recover`", c.read(order)[0], 200)
    return verdict()


main(story, shards=1)
