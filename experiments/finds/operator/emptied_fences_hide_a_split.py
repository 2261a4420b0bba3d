#!/usr/bin/env python3
"""R5, B3: a restore to before a split finds the later shards only by their fences. If payment's table of fences was emptied, their keys are charged again.

docs/providers.md demands that whenever an adapter's database is restored. Here it keeps every call. With --control it keeps its fences too,
and with --no-split the fences are emptied and the shard was never split. Both pass.
"""
from rig import *


def story(c):
    c.options["backup"] = c.backup
    c.begin()
    c.charged([c.accepted("first", "k")])
    c.backed_up()
    moment = now()
    if "--no-split" not in sys.argv:
        c.insist("POST", "/v1/shards/split", {"to": 2})
        until(lambda: c.ask("GET", "/v1/shards")[1].get("count") == 2, 60, "the split")
    orders = c.charged([c.accepted("c%d" % number, "k") for number in range(20)])
    c.kill()
    if not CONTROL and call(PORT + 198, "DELETE", "/sim/fences")[0] // 100 != 2:
        raise SetupFailed("the simulator kept its fences")
    c.restore("--before", moment)
    c.start(0, 1, 2)
    c.ready(0, 1, 2)
    code, text = c.operate("recover", check=CONTROL)
    say("recover exits with %d: %s" % (code, " ".join(text.splitlines()[-4:])))
    if code:
        return None
    say(collections.Counter((order.get("status"), order.get("charge"), order.get("total")) for _, order in map(c.read, orders)))
    c.charged([c.accepted(order["customer"], "k") for order in orders])
    extra = (len(c.effects("captured")) - 21, len(c.effects("booked", "warehouse")) - 21)
    if any(extra):
        return "of 20 keys, %d are charged twice and %d booked twice" % extra


main(story, shards=1)
