#!/usr/bin/env python3
"""`restore --before T` must bring back every order from before T (R3, and R2: backup-wait is on).
The leader's clock is an hour fast for 12 s, and is then put right. 20 more orders follow, then T, then a few more. All clocks are right at T.
--behind: instead the leader's clock falls an hour behind after T, and the restore must lack the later orders' baskets.
--control: the clock is left alone."""
from base import *
BEHIND = "--behind" in sys.argv


def story(c):
    equip(c)
    c.options.update({"backup": c.backup, "backup-wait": "true"})
    c.begin()
    def shop(name, count, pause):
        return c.charged([time.sleep(pause) or c.accepted("%s-%d" % (name, n), uuid7()) for n in range(count)])
    early = shop("first", 5, .3)
    leader = c.insist("GET", "/v1/topology")[1]["shards"][0]["nodes"][0]
    if not BEHIND and not CONTROL: c.clock(leader, 3600)
    early += shop("fast", 60, .2)
    c.clock(leader, 0)
    time.sleep(3)
    early += shop("right", 20, .2)
    time.sleep(3)
    moment = now()
    time.sleep(1)
    if BEHIND and not CONTROL: c.clock(leader, -3600)
    late = shop("late", 10, .5)
    c.stop()
    say("--before", moment, "->", c.restore("--before", moment)[1])
    say(c.recover())
    lost = [o["customer"] for o in early if not c.read(o)[1].get("lines")]
    kept = [o["customer"] for o in late if c.read(o)[1].get("lines")]
    say("without their basket:", dict(collections.Counter(name.split("-")[0] for name in lost)))
    if lost: return "%d of %d orders from before that time have lost their lines and address" % (len(lost), len(early))
    if kept: return "the restore has %d of %d orders from after that time" % (len(kept), len(late))


main(story, shards=1)
