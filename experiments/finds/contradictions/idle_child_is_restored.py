#!/usr/bin/env python3
"""Number 10. Shards are split off, make no call, and are restored from a sound backup. With --emptied, a child and its own child lose their bases."""
from common import *


def story(c):
    c.options.update({"archive": c.archive, "archive-after": "1s"})
    c.begin()
    shop = Shop(c)
    shop.trade("a", new=30), shop.trade("b"), c.operate("shards", "split", "--to", "2")
    if "--emptied" in sys.argv:
        shop.trade("c", new=12)
    c.operate("shards", "split", "--to", "4")
    c.operate("settings", "backup=" + c.backup), await_backup(c, 4), time.sleep(8)
    shop.check("before"), c.kill()
    for part in parts_of(c, 1) + parts_of(c, 3) if "--emptied" in sys.argv else []:
        os.truncate(part, 9)
    say(c.restore("--skip-damaged")[1]), say(c.recover())
    say("Look-ups:", sum(row["operation"] == "lookup" for row in c.ledger()))
    shop.repeat_all(), shop.check("restored")
    shop.trade("d"), c.stop(), c.restore("--skip-damaged"), say(c.recover())
    shop.repeat_all(), shop.check("restored again")
    return shop.verdict()


main(story, founders=1, shards=1)
