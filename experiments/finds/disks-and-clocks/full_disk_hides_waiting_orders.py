#!/usr/bin/env python3
"""Reads must go on while new orders are refused (O2), and a waiting order must say why (S4).
Orders wait for payment. Another program fills one node's disk, a second node is killed, and payment returns.
--all: all three disks fill, and no node is killed. --control: no disk fills."""
from base import *
own_namespaces()
EVERY = "--all" in sys.argv


def story(c):
    c.program, c.data = os.environ.get("PROGRAM", c.program), lambda n: c.dir + "/disk-%d/data" % n
    for n in range(3): small_disk(c.folder("disk-%d" % n), "400m")
    c.begin()
    done = c.charged([c.accepted("done%d" % n, "k") for n in range(12)])
    c.faults("payment", {"fault": "refuse", "operation": "authorize"})
    waiting = [c.accepted("waits%d" % n, "k") for n in range(12)]
    for n in [] if CONTROL else range(3) if EVERY else [1]:
        subprocess.run(["fallocate", "-l", str(shutil.disk_usage(c.data(n)).free - (10 << 20)), c.data(n) + "-filler"], check=True)
    if not EVERY: c.kill(2)
    time.sleep(10)
    c.faults("payment")
    asks = {"read": lambda o: c.read(o, 0, 2), "list": lambda o: c.insist("GET", c.path(o["customer"]), seconds=2)}
    for _ in range(3):
        time.sleep(10)
        for name, orders in ("finished", done), ("waiting", waiting):
            got = {kind: dict(collections.Counter(body.get("code", status) for status, body in parallel(ask, orders))) for kind, ask in asks.items()}
            say(name, got)
    say("a new order:", c.place("new", "k", 0, 0)[1].get("code"), "; a refund:", c.act("refunds", done[0], {}, "r", 3)[0], "; cancellations:", [s for s, _ in parallel(lambda o: c.act("cancel", o, seconds=2), waiting)])
    if hidden := 12 - got["read"].get(200, 0): return "%d of 12 waiting orders can't be read" % hidden


main(story, shards=3)
