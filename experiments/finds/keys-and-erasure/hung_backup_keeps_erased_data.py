#!/usr/bin/env python3
"""The backup's folder hangs until a full copy is due, and is then replaced. A customer who is erased afterwards stays in a node's files for good.

Named pipes stand in for the dead mount. `backup-keep=70s` only makes the daily copy due sooner. With --control the folder vanishes, and nothing hangs.
"""
from stores import *


def story(c):
    c.options.update({"backup": c.backup, "backup-keep": "70s", "erase-within": "60s"})
    c.begin()
    c.charged([c.accepted("ada", "k", **personal("ada"))])
    until(lambda: " s behind" in c.operate("status")[1], 60, "the backup")
    time.sleep(20 if c.founders > 1 else 0)
    if CONTROL:
        os.rename(c.backup, c.backup + "-away")
    for path in filter(os.path.isfile, glob.glob(c.backup + "/**", recursive=True)):
        os.mkfifo(c.dir + "/pipe"), os.rename(c.dir + "/pipe", path)
    time.sleep(80)
    c.operate("settings", "backup=" + c.folder("new-backup"))
    until(lambda: re.search(r"new-backup, [\d.]+ s behind", c.operate("status")[1]), 60, "the new backup")
    say("The new backup works. The erasure gets", erase(c, "ada")[0])
    for seconds in (65, 130):
        time.sleep(65)
        kept = holders(on_nodes(c), {"ada"})
        say("After %d s:" % seconds, brief(kept))
    logs = "".join(map(c.log, c.running()))
    say("Purges logged:", logs.count("Purged the log and the rows"), "Warnings of a late purge:", logs.count("past --erase-within"))
    return kept and "twice erase-within after the 202, with a sound backup, a node's files hold the address"


main(story, shards=1, founders=int(option("nodes", 1)))
