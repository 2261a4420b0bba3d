#!/usr/bin/env python3
"""--shard=N loses every full copy, after a restore and with an archive. Its orders must come back whole, and no key may pay or refund twice.

--split and --move do that first. --founders=N sets their number.
"""
from shop import *


def story(c):
    c.options.update({"backup": c.backup, "archive": c.archive, "archive-after": "1s"})
    c.begin(), await_backup(c, 2)
    shop = Shop(c)
    shop.trade("a"), shop.trade("b")
    c.kill(), c.restore(), c.recover()
    if "--move" in sys.argv:
        copy_new(c.archive, c.folder("copy")), put_back(c, c.folder("copy"))
    if "--split" in sys.argv:
        c.operate("shards", "split", "--to", "4")
    shop.trade("c"), shop.trade("d", rest=15), shop.check("before")
    c.kill()
    for part in parts_of(c, option("shard", 0)):
        os.truncate(part, 9)
    say(c.restore("--skip-damaged")[1]), say(c.recover())
    shop.check("at once", whole=False), shop.repeat_all(), shop.check("emptied")
    shop.trade("e", rest=10), shop.check("later"), say(c.trouble())
    c.kill(), c.restore(), c.recover()
    shop.repeat_all(), shop.check("restored again"), say(c.trouble())
    return shop.verdict()


main(story, shards=2, founders=int(option("founders", 3)))
