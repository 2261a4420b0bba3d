#!/usr/bin/env python3
"""Erasures, and replays and dismissals without a key, get no 503 in splits."""
from common import *


def story(c):
    c.begin()
    seen, over = collections.Counter(), threading.Event()

    def operate(worker):
        order = c.place("c%d" % worker, "k")[1]
        path = "/v1/customers/c%d/orders/%s/" % (worker, order["id"])
        while not over.is_set():
            for target in (path + "replay", path + "dismiss", "/v1/customers/c%d/erase" % worker):
                seen[target.rpartition("/")[2], c.ask("POST", target, node=worker % 3)[0]] += 1

    for worker in range(32):
        threading.Thread(target=operate, args=[worker], daemon=True).start()
    time.sleep(5)
    c.operate("shards", "split", "--to", "24")
    until(lambda: c.ask("GET", "/v1/shards")[1].get("count") == 24, 120, "the splits")
    over.set()
    time.sleep(4)
    say(dict(seen))
    return {status for _, status in seen} != {202, 409} and "a request got no decision"


main(story, backlog_limit=2400, shards=3)
