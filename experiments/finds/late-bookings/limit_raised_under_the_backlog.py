#!/usr/bin/env python3
"""Payment is down and 3,000 orders wait. The limit is lowered to 1,200, and then corrected to 2,900, which is still under the backlog.
No order that is sent after the second answer may be accepted. --control goes to 2,900 at once. --customers N shares the backlog out."""
from common import *


def story(c):
    c.begin()
    c.faults("payment", {"fault": "refuse"})
    parallel(lambda n: c.accepted("busy%d" % (n % option("--customers", 12)), "k%d" % n), range(3000))
    backlog = lambda: c.ask("GET", "/v1/cluster")[1]["backlog"]
    limit = lambda n: say("the limit", n, "got", c.insist("PATCH", "/v1/settings", {"backlog_limit": n})[0])
    limit(2900 if CONTROL else 1200)
    began, crowd = time.time(), Crowd(c, 48, (0, 1, 2))
    time.sleep(8)
    say(crowd.since(began), backlog())
    limit(2900)
    answered = time.time()
    time.sleep(8)
    crowd.stop()
    say("sent after that answer:", crowd.since(answered), "all:", crowd.since(began), backlog())
    got = crowd.since(began).get(202)
    return got and "%d orders were accepted into a backlog of 3,000 under limits of at most 2,900" % got


main(story, backlog_limit=option("--first", 5000000), shards=12)
