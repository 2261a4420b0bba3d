#!/usr/bin/env python3
"""The backup begins after a split, and the new shard loses its only full copy. Its archived orders must come back, and no key may pay or refund twice."""
from shop import *


def story(c):
    c.options.update({"archive": c.archive, "archive-after": "1s"})
    c.begin()
    shop = Shop(c)
    shop.trade("a"), c.operate("shards", "split", "--to", "2")
    c.operate("settings", "backup=" + c.backup), await_backup(c, 2)
    shop.trade("b", rest=10), shop.check("before")
    c.kill()
    for part in parts_of(c, 1):
        os.truncate(part, 9)
    text = c.restore("--skip-damaged")[1]
    assert "shard 1 is restored empty" in text, text
    say(c.recover())
    shop.repeat_all(), shop.check("emptied")
    return shop.verdict()


main(story, shards=1)
