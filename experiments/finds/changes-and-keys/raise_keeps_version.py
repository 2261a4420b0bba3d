#!/usr/bin/env python3
"""`cluster-version=5` makes a waiting refund appear under the same `version`, so the old ETag gets 304. Needs OLD_LARKSPUR. --control raises first."""
from rig import *

def story(c):
    c.program = os.environ["OLD_LARKSPUR"]; c.begin()
    order = c.charged([c.accepted("ada", "k")])[0]
    c.program = LARKSPUR; c.stop(0); c.start(0); c.ready(0); c.charged([c.accepted("bob", "k")])
    if CONTROL: c.operate("settings", "cluster-version=5")
    c.faults("payment", {"fault": "refuse"})
    say("refund:", c.act("refunds", order, {"amount": 500}, "r", seconds=0)[0])
    before = c.read(order)[1]
    c.operate("settings", "cluster-version=5"); time.sleep(1)
    after = c.read(order)[1]
    status = call(PORT, "GET", c.path("ada", order["id"]), headers={"Authorization": "Bearer " + c.operator, "If-None-Match": '"%s"' % before["version"]})[0]
    say([(v["version"], v["refunds"]) for v in (before, after)], "If-None-Match:", status)
    return before["version"] == after["version"] and before != after and "one version has two bodies"

main(story, founders=1, shards=1)
