#!/usr/bin/env python3
"""Orders get stuck under 0.4.0 (LARKSPUR_OLD), and again after a replay in each of three stages: upgraded, raised while Kafka is down,
and restarted. A consumer that skips by id must hear each story once, in order and in one partition. It needs what kafka.py needs."""
from shared import *
from kafka import Kafka
import rig as module


def story(rig):
    def await_all(status):
        until(lambda: all(rig.read(order)["status"] == status for order in orders), status)

    def replay(status):
        for order in orders:
            until(lambda: call("POST", rig.path(order) + "/replay", key=OPERATOR)[0] == 202, "a replay")
        await_all(status)

    kafka = Kafka(rig)
    kafka.topic("--create", "--partitions=3")
    rig.simulator("payment")
    rig.simulator("warehouse")
    module.LARKSPUR = os.environ["LARKSPUR_OLD"]
    options = "--feed", kafka.address, "--retry-budget", "2s"
    rig.cluster(1, *options)
    module.LARKSPUR = LARKSPUR
    call("PUT", rig.payment + "/sim/faults", [{"fault": "refuse", "operation": "authorize"}])
    orders = [rig.place(f"c{number}") for number in range(30)]
    await_all("stuck")
    until(lambda: ask(rig, "/v1/cluster")["feed"]["events"] == 0, "the feed")
    kafka.topic("--alter", "--partitions=7")
    rig.kill("node-0", signal.SIGTERM)
    rig.node(0, *options)
    rig.ready()
    rig.kill("kafka")
    replay("stuck")
    until(lambda: operate(rig, "settings", "cluster-version=5")[0] == 0, "the raise")
    replay("stuck")
    rig.start_again("kafka")
    restart(rig)
    replay("stuck")
    call("PUT", rig.payment + "/sim/faults", [])
    time.sleep(15)
    replay("confirmed")
    until(lambda: ask(rig, "/v1/cluster")["feed"]["events"] == 0, "the feed")
    events, wrong = kafka.events(), 0
    for order in orders:
        own = list({event["id"]: event for event in events if event["subject"] == order["id"]}.values())
        kinds, numbers = [event["type"].split(".")[2] for event in own], [event["ordersequence"] for event in own]
        wrong += (kinds[:9] != ["placed"] + ["stuck", "replayed"] * 4 or "confirmed" not in kinds
                  or numbers != list(range(1, len(own) + 1)) or len({event["partition"] for event in own}) != 1)
    print([event["id"] for event in own])
    return bool(wrong), f"{wrong} of {len(orders)} stories are wrong, in {len(events)} events"


main(story)
