#!/usr/bin/env python3
"""A topic has gained partitions. The feed goes to another topic for a few seconds, in which no event is made, and comes back. Each
order must keep its partition. With --control the feed stays."""
import time
from collections import defaultdict
from kafka import TOPIC, Kafka
from parts import operate, refund
from rig import *


def story(rig):
    kafka = Kafka(rig)
    kafka.topic("--create", "--partitions=3")
    kafka.topic("--create", "--partitions=3", topic="spare")
    rig.simulator("payment")
    rig.simulator("warehouse")
    rig.cluster(1)
    assert operate(rig, "settings", "feed=" + kafka.address)[0] == 0
    orders = [rig.place(f"c{n}") for n in range(50)]
    until(lambda: all(rig.read(order)["charge"] == "charged" for order in orders), "the charges")
    time.sleep(3)
    kafka.topic("--alter", "--partitions=12")
    time.sleep(12)
    for topic in () if CONTROL else ("spare", TOPIC):
        assert operate(rig, "settings", "feed-topic=" + topic)[0] == 0
        time.sleep(4)
    for order in orders:
        until(lambda: refund(rig, order, "r", 100)[0] == 202, "a refund")
    time.sleep(5)
    partitions, events = defaultdict(set), kafka.events()
    assert len({event["id"] for event in events}) == 350, len(events)
    for event in events:
        partitions[event["subject"]].add(event["partition"])
    moved = sum(len(own) > 1 for own in partitions.values())
    return moved > 0, f"{moved} of 50 orders have events in two partitions of one topic"


main(story)
