#!/usr/bin/env python3
"""R5, B3: a restore to before a change of the providers' regions charges and ships orders twice.

Ten orders wait for payment at the restore's time, and ten come later. All finish. A second region is then added to each provider, by the manual.
With --old-list the later orders come after the change, and the restored founders have the list of the restore's time. So neither list is safe.
With --swapped the cluster has two regions throughout, and the restored founders list them in the other order, which nothing refuses.
With --control the cluster has two regions throughout, in the same order.
"""
from rig import *

SWAPPED, OLD_LIST = "--swapped" in sys.argv, "--old-list" in sys.argv and not CONTROL


def story(c):
    c.options["backup"] = c.backup
    for provider in ("payment", "warehouse"):
        c.regions(provider, *((0, 1) if CONTROL or SWAPPED else (0,)))
    c.begin()
    c.charged([c.accepted("first", "k")])
    c.backed_up()
    c.faults("payment", {"fault": "refuse", "operation": "authorize"})
    orders = [c.accepted("waiting%d" % n, "k") for n in range(10)]
    time.sleep(3)
    moment = now()
    time.sleep(1)
    c.faults("payment")
    later = lambda: [c.accepted("later%d" % n, "k") for n in range(10)]
    orders = c.charged(orders + ([] if OLD_LIST else later()))

    if not (CONTROL or SWAPPED):
        c.regions("warehouse", 0, 1)
        c.change_regions("payment", 0, 1)
    if OLD_LIST:
        orders += c.charged(later())
        c.regions("payment", 0)
        c.regions("warehouse", 0)
    c.stop()
    if SWAPPED and not CONTROL:
        for provider in ("payment", "warehouse"):
            c.regions(provider, 1, 0)
    c.restore("--before", moment)
    c.start(0, 1, 2)
    if not until(lambda: all(call(PORT + node, "GET", "/readyz")[0] == 200 for node in range(3)), 60):
        if CONTROL or len(c.running()) == 3:
            raise SetupFailed("the restored founders are not ready")
        return say("The founders refuse this list of regions")
    code, text = c.operate("recover", check=CONTROL)
    say("recover exits with %d: %s" % (code, " ".join(text.splitlines()[-4:])))
    if code:
        return None
    time.sleep(6)
    if OLD_LIST:
        # The timeline is used twice, so the backup has closed a shard again.
        if c.operate("recover", check=False)[0]:
            return None
    unasked = sum(count > 1 for count in c.effects("captured").values())
    denied = sum(c.read(order)[0] == 404 for order in orders)
    for order in orders:
        c.accepted(order["customer"], "k")
    time.sleep(6)
    twice = lambda provider, result: sum(count > 1 for count in collections.Counter(
        call["contents"]["customer"] for call in c.ledger(provider) if call.get("result") == result and not call["replayed"]).values())
    found = (unasked, denied, twice("payment", "captured"), twice("warehouse", "booked"))
    if any(found):
        return "of 20 charged orders, recovery captured %d again and %d read 404. After a repeat of the keys, %d are charged twice and %d booked twice" % found


main(story)
