"""Wipes a node whose shard has 400 MB, and reads `status` while it copies that. With --control its orders are small."""
from large import *


def story(c):
    use_default_jvms(c)
    c.begin()
    Shop(c).fill(1000, [0 if CONTROL else 50], 8000)
    until(lambda: "Backlog: 0 moving" in c.operate("status", check=False)[1], 120, "the orders to settle")
    c.kill(2)
    c.empty(2)
    c.start(2)
    until(lambda: call(PORT + 2, "GET", "/livez")[0] == 200, 60, "node 2 to start")
    time.sleep(2)
    status = c.operate("status", check=False)[1]
    say(status)
    c.ready(2)
    say("Node 2 is ready, with no help")
    if status.count(" ready ") == 2 and "waiting for node" in status:
        return "a node that was copying read `waiting for node`, for which the runbook says to start that node or a stand-in"


main(story, shards=1)
