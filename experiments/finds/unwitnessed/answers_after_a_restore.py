#!/usr/bin/env python3
"""One restore from copied folders, after the clocks were set back, an order got stuck, and another was placed while Kafka was down.

It needs libfaketime, and what kafka.py needs.
"""
import glob
import os
import shutil
import sys
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "connectors"))
from kafka import Kafka
from rig import *

NODES = [f"node-{number}" for number in range(3)]


def story(rig):
    def ask(path):
        return until(lambda: (answer := call("GET", rig.nodes[0] + path, key=OPERATOR))[0] == 200 and answer[1], path)

    def charged(order):
        return until(lambda: (now := rig.read(order))["charge"] == "charged" and now, "a capture")

    def await_feed():
        until(lambda: ask("/v1/cluster")["feed"]["events"] == 0, "the feed")

    def while_stopped(deed):
        for step in (rig.kill, deed, rig.start_again):
            for name in NODES:
                step(name)

    def put_back(name):
        shutil.rmtree(rig.dir / name)
        shutil.copytree(rig.dir / (name + "-copy"), rig.dir / name)
        rig.run(LARKSPUR, "restore", "--data-dir", rig.dir / name)

    kafka = Kafka(rig)
    kafka.topic("--create")
    rig.simulator("payment")
    rig.simulator("warehouse")
    usual = rig.env
    rig.env = usual | {"LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], "FAKETIME": "+1h",
                       "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
    rig.cluster(3, "--feed", kafka.address, "--retry-budget", "20s", "--quick-cold-start", shards=1)
    charged(rig.place("ahead"))
    rig.env = usual
    while_stopped(lambda _: None)
    rig.ready()

    call("PUT", rig.payment + "/sim/faults", [{"fault": "refuse", "operation": "authorize", "match": "tok_waits"}])
    waiting = rig.place("ada", basket("tok_waits"))
    until(lambda: rig.read(waiting)["reason"] == "payment_unavailable", "a failed call")
    while_stopped(lambda name: shutil.copytree(rig.dir / name, rig.dir / (name + "-copy")))
    rig.ready()
    until(lambda: rig.read(waiting)["status"] == "stuck", "the order to get stuck")
    await_feed()
    rig.kill("kafka")
    lost = charged(rig.place("bob"))

    while_stopped(put_back)
    rig.start_again("kafka")
    rig.ready()
    rig.run(LARKSPUR, "recover", "--url", rig.nodes[0], "--operator-key", OPERATOR)
    accepted_at = rig.read(lost)["accepted_at"]
    until(lambda: rig.read(waiting)["status"] == "stuck", "the order to be stuck again")
    await_feed()
    heard = [(event["subject"], event["type"]) for event in {event["id"]: event for event in kafka.events()}.values()]
    wrong = {
        f"accepted_at went from {lost['accepted_at']} to {accepted_at}": accepted_at != lost["accepted_at"],
        "order.stuck has two ids": heard.count((waiting["id"], "larkspur.order.stuck.v1")) != 1,
        "a recovered order has no order.placed": (lost["id"], "larkspur.order.placed.v1") not in heard,
        "recover is not listed": "recover" not in [action["verb"] for action in ask("/v1/actions")["actions"]]}
    return any(wrong.values()), "; ".join(text for text, shown in wrong.items() if shown) or "all four answers are right"


main(story)
