#!/usr/bin/env python3
"""0.4.0 is given backup-keep=720h, and this build restores its backup. --upgraded first rolls the nodes to this build.
With --control this build runs from the start."""
from shop import *


def story(shop):
    first = NEW if "--control" in sys.argv else OLD
    shop.up(first, "--port", PORT, "--shards", 1, "--backup", shop.top / "backup")
    shop.run(first, "settings", "backup-keep=720h")
    if "--upgraded" in sys.argv:
        shop.roll(NEW)
    time.sleep(10)
    shop.run(NEW, "down")
    shop.run(NEW, "restore", "--from", shop.top / "backup")
    shop.up(NEW)
    shop.run(NEW, "recover")
    keep = shop.ask("GET", "/v1/settings", role="operator")[1]["backup_keep"]
    shop.check(keep == "720h", f"backup-keep is {keep}")


main(story)
