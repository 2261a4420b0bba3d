#!/usr/bin/env python3
"""One customer fills a row of claims with uses that end, and then races for a limit of 1,000 and for one of 2, across cancellations and a killed
node. Exactly the limit must be accepted. --control leaves the ended uses out."""
from rig import *


def story(c):
    c.begin()

    def claim(limit, seconds, waits=False):
        end = (datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=seconds)).strftime("%Y-%m-%dT%H:%M:%SZ")
        return c.place("ada", uuid7(), node=secrets.randbelow(2), seconds=60, claims=[{"name": "sale", "quantity": 1, "limit": limit, "until": end}],
                       waits=[{"name": "w", "before": "payment", "timeout": "1h", "then": "cancel"}])

    def race(tries, limit, seconds=3600):
        answers = parallel(lambda _: claim(limit, seconds), range(tries), 16)
        say(limit, dict(collections.Counter((status, body.get("code")) for status, body in answers)))
        return [body for status, body in answers if status == 202]
    first = race(8, 2)
    if not CONTROL:
        race(1200, 1000, 4)
        time.sleep(5)
    got = [len(first), len(race(8, 2))]
    c.must("cancel", first[0]), c.reach(first[0], status="cancelled")
    got.append(len(race(8, 2)))
    threading.Timer(1, c.kill, [2]).start()
    many = race(1100, 1000)
    for order in many[:10]:
        c.must("cancel", order), c.reach(order, status="cancelled")
    got += [len(many), len(race(30, 1000))]
    if got != [2, 0, 1, 998, 10]:
        return "accepted %s" % got


main(story)
