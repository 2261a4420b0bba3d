#!/usr/bin/env python3
"""Numbers 2 and 11. Customers are erased while the feed is down, and the shard is split and its nodes killed at once."""
from common import *


def story(c):
    kafka = broker(c)
    c.begin()
    setting = lambda feed: (c.operate("settings", "feed=" + feed), time.sleep(4))
    early = c.bought("early")[0]
    setting(kafka.address), c.kill("kafka")
    c.bought("discarded")
    setting("off"), kafka.again(), setting(kafka.address), c.kill("kafka")
    names = ["c%d" % n for n in range(20)]
    orders = c.charged([c.accepted(who, "k%d" % n, **personal(who)) for n in range(20) for who in names])
    erased = names[::2]
    expect("The files hold the data at first", bool(holders(on_nodes(c), erased)), True)
    expect("Erasures", {erase(c, who)[0] for who in erased}, {202})
    c.insist("POST", "/v1/shards/split", {"to": 3})
    c.kill(), c.start(0, 1, 2), c.ready(0, 1, 2)
    until(lambda: not holders(on_nodes(c), erased), 60)
    expect("2. Files with erased data while the feed is down", list(holders(on_nodes(c), erased)), [])
    kafka.again(), time.sleep(20)
    act(c, early, "refunds", {"amount": 5}), time.sleep(8)
    say(c.operate("status", check=False)[1])
    events = list({event["id"]: event for event in until(kafka.events, 90, "events")}.values())
    types_of = lambda who: [event["type"] for event in events if event["data"]["customer"] == who]
    say("11. An order from before the feed, which was refunded later:", types_of("early"))
    expect("11. Events that waited at feed=off", types_of("discarded"), [])
    expect("Events of the erased", {len(types_of(who)) for who in erased}, {120})
    expect("Events of the others", {len(types_of(who)) for who in names[1::2]}, {100})
    expect("Customers with metadata in the topic", {who for who, _ in marks_in(json.dumps(events).encode())}, set(names[1::2]))
    return verdict()


main(story, shards=1, erase_within="60s")
