#!/usr/bin/env python3
"""Number 16. The backup's folder is away for 10 s before all nodes are lost. With --wait, `backup-wait` is on."""
from common import *


def story(c):
    waits = "--wait" in sys.argv
    c.options.update({"backup": c.backup, "backup-wait": str(waits).lower()})
    c.begin(), await_backup(c, 1)
    early = c.bought("ada")[0]
    time.sleep(2), os.rename(c.backup, c.backup + "-away")
    status, late = c.place("bob", "k", seconds=0)
    time.sleep(10), c.kill(), c.restore(source=c.backup + "-away")
    shutil.rmtree(c.backup, ignore_errors=True), os.rename(c.backup + "-away", c.backup), c.recover()
    expect("An order from 2 s earlier has its basket", bool(c.read(early)[1].get("lines")), True)
    expect("An order while the backup lags", status, 503 if waits else 202)
    if status == 202:
        expect("It has its basket", bool(c.read(late)[1].get("lines")), False)
    return verdict()


main(story, founders=1, shards=1)
