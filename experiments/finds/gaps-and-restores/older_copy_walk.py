#!/usr/bin/env python3
"""The archive twice moves to an older copy, across refunds, shipments, erasures, splits and a restore. No answer may be outdated.

--store=weed uses a bucket. With --upgrade, OLD_LARKSPUR begins the archive.
"""
from shop import *


def story(c):
    store = Store(c, option("store", "folder"))

    def copy(source, target):
        if store.make == "folder":
            return copy_new(c.folder(source), c.folder(target))
        for name, data in store.files(source):
            store.s3.put_object(Bucket="orders", Key=target + "/" + name, Body=data)

    def move(name):
        place = c.options["archive"] = store.options(name)[name]
        c.operate("settings", "archive=" + place)
        create = None if store.make == "folder" else lambda file: store.s3.put_object(Bucket="orders", Key=name + "/" + file, Body=b"")
        if not c.announce(place, create=create):
            raise SetupFailed("no announcement")
        shop.check("moving to " + name, False), time.sleep(15), shop.check("in " + name, False)

    c.options.update({**store.options("archive"), "backup": c.backup, "archive-after": "1s", "erase-within": "60s"})
    rig.LARKSPUR = OLD if "--upgrade" in sys.argv else NEW
    c.begin()
    shop = Shop(c)
    shop.trade("a", 20), shop.trade("b")
    if "--upgrade" in sys.argv:
        rig.LARKSPUR = NEW
        roll(c), shop.trade("four", rest=0)
        until(lambda: c.operate("settings", "cluster-version=5", check=False)[0] == 0, 30, "the raise")
    shop.trade("c"), copy("archive", "second")
    shop.trade("d"), c.operate("shards", "split", "--to", "3"), shop.trade("e"), shop.check("whole")
    move("second"), shop.repeat_all()
    shop.trade("f"), copy("second", "third")
    c.operate("shards", "split", "--to", "4"), shop.trade("g"), shop.check("split", False)
    c.kill(), c.restore(), say(c.recover())
    shop.check("restored", False), time.sleep(15), shop.check("15 s later", False)
    shop.trade("h"), move("third"), shop.repeat_all(), shop.trade("i"), shop.check("traded", False)
    say(c.trouble())
    copy("second", "third"), copy("archive", "third")
    shop.check("all files back"), time.sleep(35), shop.trade("j"), shop.check("at the end"), say(c.trouble())
    return shop.verdict()


main(story, shards=2)
