#!/usr/bin/env python3
"""After a restore, an erasure must reach files that the restored shard does not know.

--case=label: the restore goes back to before the archive was turned on, when the order was still on the nodes.
--case=lost: it goes back to before an order that was rejected as sold out, and then archived.
--control restores the latest state.
"""
from stores import *


def story(c):
    store, case = Store(c, option("store", "folder")), option("case", "label")
    c.options.update({"backup": c.backup, "archive-after": "1s", "erase-within": "60s"})
    archive_on = lambda: c.operate("settings", *["%s=%s" % each for each in store.options("archive").items()])
    c.begin()
    if case == "label":
        order = c.charged([c.accepted("ada", "k", **personal("ada"))])[0]
    else:
        archive_on(), call(PORT + 199, "PUT", "/sim/stock/NONE", {"units": 0})
        c.accepted("bob", "k", **personal("bob", sku="NONE"))
        until(lambda: holders(in_archive(store), {"bob"}), 60, "the archive")
    until(lambda: " s behind" in c.operate("status")[1], 60, "the backup"), time.sleep(3)
    moment = now()
    if case == "label":
        archive_on()
    else:
        order = c.accepted("ada", "k", **personal("ada", sku="NONE"))
    if "--later-order" in sys.argv:
        c.bought("later")
    until(lambda: holders(in_archive(store), {"ada"}), 60, "the archive"), time.sleep(3)
    c.stop(), c.restore(*([] if CONTROL else ["--before", moment])), say(c.recover().splitlines()[-1])
    time.sleep(5)
    say("The order reads", c.read(order)[0], "and the erasure gets", erase(c, "ada", seconds=60)[0])
    until(lambda: not holders(in_archive(store), {"ada"}) or time.sleep(2), 90)
    kept = holders(in_archive(store), {"ada"})
    say(brief(kept), c.trouble(), [line[25:] for line in c.log(0).splitlines() if "Swept" in line])
    return kept and "90 s after the 202, with erase-within at 60 s, the archive holds the address"


main(story, shards=1, founders=int(option("nodes", 1)))
