#!/usr/bin/env python3
"""Approvals take 2 s, well inside every time-out. One of two adapters is stopped with SIGTERM, as in any deployment (TRIGGER=adapter,
the default), or one of three nodes is killed (TRIGGER=node). No card may get a second hold without a replay. --control stops nothing."""
import os, time
from fake_stripe import FakeStripe
from parts import Proxy
from rig import *

NODE = os.environ.get("TRIGGER") == "node"


def story(rig):
    stripe = FakeStripe(PORT + 13)
    stripe.delay = lambda step, intent: 2 if step == "confirm" else 0.05
    rig.postgres()
    for n in range(2):
        rig.adapter(stripe, f"adapter-{n}", PORT + 14 + n)
    balancer = Proxy(PORT + 10, PORT + 14)
    rig.simulator("warehouse")
    rig.cluster(3 if NODE else 1)
    call("GET", f"http://127.0.0.1:{PORT + 15}/v1/authorize", key=PROVIDER)
    orders = []
    for n in range(300):
        orders.append(rig.place(f"c{n}", basket(f"cus_{n}/pm_{n}")))
        time.sleep(0.05)
        if n == 220 and not CONTROL:
            balancer.targets = [PORT + 15]
            rig.kill(*(("node-1",) if NODE else ("adapter-0", signal.SIGTERM)))
    until(lambda: all(rig.read(order)["charge"] == "charged" for order in orders), "the charges")
    twice = [order for order in orders if len(stripe.holds_of(order)) > 1 and rig.read(order)["replays"] == 0]
    return bool(twice), f"{len(twice)} of 300 orders put a second hold on the card, with no replay"


main(story)
