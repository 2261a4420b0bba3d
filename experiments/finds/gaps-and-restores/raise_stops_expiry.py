#!/usr/bin/env python3
"""Files of OLD_LARKSPUR's backup, with an erased address in them, are past backup-keep when the cluster version is raised. They must be deleted.

With --control the version stays.
"""
from shop import *


def story(c):
    store = Store(c, "folder")
    rig.LARKSPUR = OLD
    c.options.update({"backup": c.backup, "erase-within": "60s"})
    c.begin(), await_backup(c, 1)
    c.charged([c.accepted("ada", "key", **personal("ada"))])
    until(lambda: erase(c, "ada")[0] == 202, 20, "the erasure")
    until(lambda: not holders(on_nodes(c), {"ada"}), 90, "the nodes to lose the address")
    bases = lambda: len(glob.glob(c.backup + "/**/manifest", recursive=True))
    c.operate("settings", "backup-keep=60s")
    until(lambda: bases() > 1, 90, "a second full copy")
    c.operate("settings", "backup-keep=1h")
    rig.LARKSPUR = NEW
    time.sleep(130), roll(c)
    kept = lambda: holders(in_backup(store, c.options["cluster-secret"]), {"ada"})
    until(kept, 1, "the address in the backup")
    if not CONTROL:
        c.operate("settings", "cluster-version=5")
    c.operate("settings", "backup-keep=180s")
    if not until(lambda: not kept(), 100):
        return "the address stays in " + brief(kept())


main(story, founders=1, shards=1)
