#!/usr/bin/env python3
"""A file of the archive is lost after the weekly check has passed, and nobody reads it. `status` must name it soon. It needs `zstd`."""
import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "archive"))
from rig import *


def story(c):
    c.options.update({"archive": c.archive, "archive-after": "1s"})
    c.begin()
    c.archived(c.archive, "first")
    time.sleep(10)
    lost = glob.glob(c.archive + "/*/orders/**/*.zst", recursive=True)[0]
    os.remove(lost)
    if not until(lambda: os.path.basename(lost) in str(c.trouble()), 90):
        return "`status` does not name the file"
    say(c.trouble())


main(story, shards=1)
