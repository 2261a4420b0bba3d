#!/usr/bin/env python3
"""Three nodes take orders while the feed moves between two Kafka clusters and two topics, brokers freeze and nodes are killed.
Every order's five events must be in some topic."""
import random
import threading
from collections import defaultdict
from common import *
from kafka import Kafka


def story(rig):
    brokers = [Kafka(rig), Kafka(rig, "kafka-b", PORT + 40)]
    places = [(kafka, topic) for kafka in brokers for topic in ("one", "two")]
    for count, (kafka, topic) in enumerate(places):
        kafka.topic("--create", f"--partitions={1 + 3 * count}", topic=topic)
    rig.simulator("payment")
    rig.simulator("warehouse")
    rig.cluster(3)

    def move(kafka, topic):
        until(lambda: call("PATCH", random.choice(rig.nodes) + "/v1/settings", {"feed": kafka.address, "feed_topic": topic}, OPERATOR, timeout=20)[0] == 200, "a move", 40)

    move(*places[0])
    orders, end = [], time.monotonic() + 100

    def sell():
        while time.monotonic() < end:
            status, order = call("POST", f"{random.choice(rig.nodes)}/v1/customers/c{random.getrandbits(40)}/orders", basket(), STOREFRONT, {"Idempotency-Key": "k"})
            orders.extend([order["id"]] if status == 202 else [])
            time.sleep(0.02)

    for _ in range(3):
        threading.Thread(target=sell, daemon=True).start()
    moves = 0
    while time.monotonic() < end:
        left = rig.processes[brokers[moves % 2].name]
        moves += 1
        left.send_signal(signal.SIGSTOP if moves % 3 else signal.SIGCONT)
        time.sleep(random.uniform(0, 2))
        move(brokers[moves % 2], random.choice(["one", "two"]))
        left.send_signal(signal.SIGCONT)
        if moves % 7 == 0:
            rig.kill(name := f"node-{random.randrange(3)}")
            rig.start_again(name)
            rig.ready()
        time.sleep(random.uniform(0, 2))
    time.sleep(15)
    drained = within(60, lambda: ask(rig, "/v1/cluster")["feed"]["events"] == 0)
    seen, partitions = defaultdict(set), defaultdict(set)
    for kafka, topic in places:
        for event in kafka.events(topic):
            seen[event["subject"]].add(event["ordersequence"])
            partitions[kafka.name, topic, event["subject"]].add(event["partition"])
    short, moved = sum(seen[order] != {1, 2, 3, 4, 5} for order in orders), sum(len(own) > 1 for own in partitions.values())
    return short or moved or not drained, f"{moves} moves, {len(orders)} orders, {short} lack events, {moved} changed partition; drained: {drained}"


main(story)
