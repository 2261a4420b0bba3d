#!/usr/bin/env python3
"""U5, and "the backup's latest settings, even with --before". A second operator key is removed, and backup-keep is raised. No file has that key.

By default that happens after the backup has moved, and the restore is to a time before the move, so it must read the former folder.
With --closed the backup stays. It happens after a restore and before its `recover`, and the restore is then repeated.
With --control neither happens.
"""
from rig import *

GUEST, CLOSED = secrets.token_hex(24), "--closed" in sys.argv


def story(c):
    nodes = range(c.founders)
    c.options["backup"] = c.backup
    c.begin()
    c.operate("settings", "operator-key=%s,%s" % (c.operator, GUEST))
    c.charged([c.accepted("ada", "k")])
    c.backed_up()
    moment = now()
    time.sleep(1)
    if CLOSED and not CONTROL:
        c.stop(), c.restore(), c.start(*nodes), c.ready(*nodes)
    elif not CONTROL:
        c.options["backup"] = c.folder("new-backup")
        c.operate("settings", "backup=" + c.options["backup"])
        c.backed_up()
    c.operate("settings", "operator-key=" + c.operator, "backup-keep=2160h")
    c.options["backup-keep"] = "2160h"
    read = lambda: c.insist("GET", "/v1/settings", bearer=GUEST)[0]
    until(lambda: read() == 401, 10, "the key to be refused")
    time.sleep(10)
    c.stop()
    c.restore("--before", moment)
    c.recover()
    settings = c.insist("GET", "/v1/settings")[1]
    if read() != 401:
        return "the removed operator key gets %d. backup-keep is %s, in %s" % (read(), settings["backup_keep"], os.path.basename(settings["backup"]))


main(story, founders=int(os.environ.get("FOUNDERS", 1)), shards=1)
