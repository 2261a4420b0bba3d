#!/usr/bin/env python3
"""Step 1 of a move is interrupted, and leaves half a file. Step 3 copies the files that the new place lacks. The manual lets the old place go once
each shard has logged `has all its files`.

With --control the copy is not interrupted. It needs `zstd`.
"""
from rig import *


def story(c):
    old, new = c.archive, c.folder("new")
    c.options.update({"archive": old, "archive-after": "1s"})
    c.begin()
    orders = c.archived(old, *["old-%d" % n for n in range(40)])
    time.sleep(8)
    copy_new(old, new)
    if not CONTROL:
        file = max(files_in(new), key=os.path.getsize)
        os.truncate(file, os.path.getsize(file) // 2)
    c.operate("settings", "archive=" + new)
    copy_new(old, new)
    c.announce(new)
    if not until(lambda: all_clears(c), 30):
        return say("No all-clear, so the old place stays")
    time.sleep(65)
    trouble = c.trouble()
    say("The shard has logged `has all its files`. A minute later status says:", trouble)
    shutil.rmtree(old)
    reads = c.statuses(orders)
    if reads != {200: 40}:
        return "after the all-clear the old place was deleted, and reads give %s" % reads


main(story, shards=1)
