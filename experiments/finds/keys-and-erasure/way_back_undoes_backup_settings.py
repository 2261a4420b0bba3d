#!/usr/bin/env python3
"""A cluster is restored at cluster version 4, and then rolled back to 0.4.0 (OLD_LARKSPUR). No file is ever edited, yet `backup-wait` goes off and the backup
returns to the place that it had left. --control leaves the restore out."""
from stores import *


def story(c):
    shown = lambda: {k: str(v).replace(c.dir, "") for k, v in c.insist("GET", "/v1/settings")[1].items() if k in ("backup", "backup_wait")}
    rig.LARKSPUR = OLD
    c.options["backup"] = c.backup
    c.begin()
    rig.LARKSPUR = NEW
    roll(c)
    c.operate("settings", "backup=" + c.folder("second"), "backup-wait=true")
    c.bought("ada"), time.sleep(3)
    if not CONTROL:
        c.stop(), c.restore(source=c.folder("second")), c.recover()
    before = shown()
    rig.LARKSPUR = OLD
    roll(c), time.sleep(3)
    say("Before the way back:", before, "After it:", shown())
    return before != shown() and "going back has changed settings, though no option was edited"


main(story, shards=1)
