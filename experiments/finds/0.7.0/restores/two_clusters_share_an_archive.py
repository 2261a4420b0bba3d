#!/usr/bin/env python3
"""Two clusters with the same customers share one archive store. One is restored to before its archive was turned on, after its adapters have
deleted their calls. It must get all its own orders back and none of the other's, and its erasures must reach its old files and spare the other's.
It needs `zstd`. --control leaves the restore out."""
from rig import *
import glob


def story(c):
    def sell(cluster, street):
        cluster.operate("settings", "archive=" + c.archive, "archive-after=2s")
        orders = [cluster.accepted("c%d" % number, ship_to=dict(ADDRESS, line1=street)) for number in range(8)]
        for order in orders:
            cluster.reach(order, charge="charged")
        until(lambda: copies(street) >= 8, 60, "the orders to be archived")
        return orders

    def copies(street):
        return sum(subprocess.run(["zstd", "-dc", path], capture_output=True).stdout.count(street.encode()) for path in glob.glob(c.archive + "/*/orders/**/*.zst", recursive=True))

    other = Cluster(founders=1, shards=2)
    try:
        other.begin()
        other.backed_up()
        sell(other, "Other Street")
    finally:
        other.close()
    theirs = copies("Other Street")
    c.options["erase-within"] = "1m"
    c.begin()
    c.backed_up()
    moment = now()
    time.sleep(2)
    orders = sell(c, "Own Street")
    time.sleep(3)
    if not CONTROL:
        c.stop()
        for port in (18, 19):
            call(PORT + port, "DELETE", "/sim/positions")
        c.restore("--before", moment)
        c.recover("--forget-lost-orders", "--replay")
    wrong = []
    for order in orders:
        listed = [each["id"] for each in c.insist("GET", c.path(order["customer"]))[1].get("orders", [])]
        if listed != [order["id"]]:
            wrong.append("%s lists %s" % (order["customer"], listed))
    say(wrong, os.listdir(c.archive), [c.insist("POST", "/v1/customers/%s/erase" % order["customer"])[0] for order in orders])
    if not until(lambda: copies("Own Street") == 0, 80):
        wrong.append("%d erased addresses stay in the archive" % copies("Own Street"))
    if copies("Other Street") != theirs:
        wrong.append("the other cluster's orders were changed")
    return "; ".join(wrong)


main(story, founders=1, shards=2)
