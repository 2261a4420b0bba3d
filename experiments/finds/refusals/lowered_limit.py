#!/usr/bin/env python3
"""One customer has filled what is about to be the backlog limit. No order may be accepted once the change has been confirmed."""
from common import *


def story(c):
    c.begin()
    c.faults("payment", {"fault": "refuse"})
    parallel(lambda key: c.accepted("busy", key), names("k", 2400))
    say("the change got", c.ask("PATCH", "/v1/settings", {"backlog_limit": 2400})[0])
    got = tally(try_once(c, names("other", 300)))
    say("further orders got", got)
    return "202 " in got and "the backlog passed its limit"


main(story, backlog_limit=240000, shards=24)
