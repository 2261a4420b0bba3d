#!/usr/bin/env python3
"""One node has split two shards into eight, and its backup has moved to a new store. Each round takes a copy of that store without some shards' bases or
folders, and restores it with --skip-damaged. The other shards must keep their baskets, and every order its id, key and single charge.
Usage: skip_damaged.py bases:3 folder:3+7 …"""
import glob, zlib
from rig import *


def story(c):
    c.begin()
    flags, orders = [], []

    def sell(word):
        keys = [("%s%d" % (word, number), uuid7()) for number in range(40)]
        orders.extend(parallel(lambda pair: dict(c.reach(c.accepted(*pair), charge="charged"), key=pair[1]), keys))
    sell("early")
    c.operate("shards", "split", "--to", "8")
    sell("split")
    shards = c.insist("GET", "/v1/topology", bearer=c.storefront)[1]["shards"]
    shard_of = lambda order: next(shard.get("shard", shard.get("id")) for shard in shards if shard["first_bucket"] <= zlib.crc32(order["customer"].encode()) % 65536 <= shard["last_bucket"])
    c.backed_up()
    store = c.options["backup"] = c.folder("new-store")
    c.operate("settings", "backup=" + store)
    until(lambda: all(glob.glob(store + "/*/orders-%d/*/bases/*/manifest" % shard) for shard in range(8)), 90, "the new store's bases")
    sell("late")
    c.backed_up()
    c.stop()
    shutil.copytree(store, store + "-whole")
    for case in sys.argv[1:]:
        what, victims = case.split(":")[0], list(map(int, case.split(":")[1].split("+")))
        shutil.rmtree(store)
        shutil.copytree(store + "-whole", store)
        for victim in victims:
            for path in glob.glob(store + "/*/orders-%d" % victim + ("/*/bases" if what == "bases" else "")):
                shutil.rmtree(path)
        code, text = c.restore("--skip-damaged", source=store, check=False)
        say("==", case, "restore exits with", code, text[-900:])
        if code:
            flags.append(case + " is refused")
            continue
        code, text = c.recover("--replay", "--accept-loss", "--all-regions-listed", check=False)
        say("recover exits with", code, text[-700:])
        views = parallel(lambda order: c.read(order, seconds=3), orders)
        repeats = parallel(lambda order: c.place(order["customer"], order["key"], seconds=3)[1].get("id") == order["id"], orders)
        bare = sorted({shard_of(order) for order, (status, view) in zip(orders, views) if not view.get("lines")})
        wrong = sum(status != 200 or view["charge"] != "charged" for status, view in views), repeats.count(False)
        say("shards without baskets: %s, orders not charged and wrong repeats: %s" % (bare, wrong))
        if code or set(bare) - set(victims) or any(wrong):
            flags.append("%s: %s %s %s" % (case, code, bare, wrong))
        c.stop()
    captures = sum(line.get("result") == "captured" for line in c.ledger())
    return "; ".join(flags + ["%d captures of %d orders" % (captures, len(orders))] * (captures != len(orders)))


main(story, founders=1, shards=2)
