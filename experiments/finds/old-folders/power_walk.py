#!/usr/bin/env python3
"""Cuts the power in joins, splits, rebuilds, repairs, drains and recoveries, under load. The argument is a seed.

No folder is ever old, so every node must become ready, and every accepted order must be charged once.
"""
import random, threading
from folders import *

dice = random.Random(int(sys.argv[1]))


def story(c):
    c.begin()
    nodes, orders, selling = [0, 1, 2], [], threading.Lock()

    def sell():
        while True:
            with selling:
                status, order = c.place("c" + secrets.token_hex(4), "k", node=random.choice(nodes), seconds=0)
                if status == 202:
                    orders.append(order)
            time.sleep(0.1)

    def listening(node):
        until(lambda: call(PORT + node, "GET", "/readyz")[0], 60, "a node to listen")

    def join():
        nodes.append(len(nodes))
        c.start(nodes[-1])
        listening(nodes[-1])

    def split():
        c.spawn("split", "shards", "split", "--to", "8", "--url", c.url(0), "--operator-key", c.operator)
        until(lambda: c.log("split"), 30)
        say(c.log("split").strip())

    def rebuild():
        node = dice.choice(nodes)
        c.kill(node)
        c.empty(node)
        c.start(node)
        listening(node)

    def repair():
        c.kill(dice.choice(nodes))
        time.sleep(7)

    def drain():
        c.spawn("drain", "nodes", "drain", "3", "--url", c.url(0), "--operator-key", c.operator)
        until(lambda: c.log("drain"), 30)
        say(c.log("drain").strip())

    def restore():
        c.stop()
        for node in nodes:
            c.run("restore", "--data-dir", c.data(node))
        up(c, *nodes)
        say("recovery:", c.insist("POST", "/v1/recovery", {})[0])

    threading.Thread(target=sell, daemon=True).start()
    for step in [join] + dice.sample([split, rebuild, repair, restore], 4) + [drain]:
        step()
        time.sleep(dice.uniform(0, 2))
        c.kill()
        c.start(*nodes)
        if dice.random() < 0.5:
            listening(0)
            time.sleep(dice.uniform(0, 1))
            some = dice.sample(nodes, 2)
            c.kill(*some)
            c.start(*some)
        if not until(lambda: all(call(PORT + node, "GET", "/readyz")[0] == 200 for node in nodes[:3 if step is drain else None]), 120):
            return "not ready after a %s: %s" % (step.__name__, [call(PORT + node, "GET", "/readyz") for node in nodes])
        if step is restore:
            c.operate("recover")
        time.sleep(3)
        say(step.__name__, "held,", len(orders), "orders")
    selling.acquire()
    if any("older folders" in c.log(node) for node in nodes):
        return "a sound folder was called old"
    c.charged(orders)
    if set(c.effects("captured").values()) != {1}:
        return "an order was charged twice"


main(story, shards=4, repair_after="5s")
