#!/usr/bin/env python3
"""The node that raises the version is killed as soon as the first mark stands. A repeat must then succeed, and orders must go on.
--control kills nothing."""
from rig import *


def story(c):
    c.begin()
    c.roll(LARKSPUR)
    marks = lambda port: json.dumps(call(PORT + port, "GET", "/v1/fences?prefix=" + next(name for name in os.listdir(c.backup) if len(name) == 16))[1]).count('"cluster-version-7"')
    c.backed_up()
    raising = threading.Thread(target=lambda: say(c.ask("PATCH", "/v1/settings", {"cluster_version": 7})[0]))
    raising.start()
    while raising.is_alive() and not marks(18):
        pass
    if not CONTROL:
        c.kill(0)
        c.start(0)
    raising.join()
    c.ready()
    say("marks:", marks(18), marks(19), c.operate("status", check=False)[1].splitlines()[-1])
    c.operate("settings", "cluster-version=7", node=1)
    for number in range(12):
        c.reach(c.accepted("c%d" % number), charge="charged")
    return (marks(18), marks(19)) != (12, 12) and "a shard lacks its mark"


main(story, program=OLD, shards=12)
