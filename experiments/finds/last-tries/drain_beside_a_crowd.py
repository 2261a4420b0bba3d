#!/usr/bin/env python3
"""Payment is down for 15 s of a retry budget of 30 s. The nodes then share one core for 70 s, under more load than they can take.

The backlog must shrink meanwhile, and no order may become stuck.
"""
import pathlib, sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "changes-and-keys"))
from rig import *
from crowd import *


def story(c):
    c.env["LARKSPUR_JAVA_OPTS"] = ""
    c.begin()
    crowd = start_crowd(c, LARKSPUR, int(os.environ.get("RATE", 6000)), 115)
    time.sleep(30)
    c.faults("payment", {"fault": "refuse"})
    time.sleep(15)
    c.faults("payment")
    pin(c, CORES[:1])
    seen = []
    for _ in range(7):
        time.sleep(10)
        seen.append(c.insist("GET", "/v1/cluster")[1]["backlog"])
        say({count: seen[-1][count] for count in ("moving", "stuck", "accepted")})
    pin(c, CORES)
    say(crowd.communicate()[0].splitlines()[-1][:500])
    until(lambda: c.insist("GET", "/v1/cluster")[1]["backlog"]["moving"] == 0, 120, "the backlog to drain")
    if c.insist("GET", "/v1/cluster")[1]["backlog"]["stuck"]:
        return "orders became stuck while they waited for their turn"
    return seen[-1]["moving"] >= seen[0]["moving"] and "the backlog did not shrink"


main(story, shards=6, retry_budget="30s")
