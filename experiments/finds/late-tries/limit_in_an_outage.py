#!/usr/bin/env python3
"""With every node up and payment down, the limit is lowered to below the backlog. `settings` must confirm it, and no order may get in afterwards.

--spread gives the backlog to many customers, and --draining lowers the limit while it drains under load. --control lowers it to above the backlog.
"""
from held import *


def story(c):
    c.begin()
    c.faults("payment", {"fault": "refuse"})
    parallel(lambda key: c.accepted(key if "--spread" in sys.argv else "busy", key), names("k", 6000))
    if "--draining" in sys.argv:
        call(PORT + 198, "PUT", "/sim/settings", {"capacity": 60}); c.faults("payment"); time.sleep(15)
    say("lowering")
    code, text = c.operate("settings", "backlog-limit=%d" % (7000 if CONTROL else 2400), check=False)
    say("settings exited with", code, text if code else "", c.ask("GET", "/v1/cluster")[1]["backlog"])
    got = tally(try_once(c, names("other", 600)))
    say("further orders got", got, c.ask("GET", "/v1/cluster")[1]["backlog"])
    return (code and "settings failed in a healthy cluster") or (not CONTROL and "202 " in got and "orders got in past the confirmed limit")


main(story, backlog_limit=12000, shards=12)
