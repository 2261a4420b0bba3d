#!/usr/bin/env python3
"""The archive's mount hangs. As "Moving the archive" allows, a whole copy is mounted at the same path. Archiving and erasure never go on, and nothing says so.

Named pipes stand in for the dead mount. With --control the folder vanishes, and nothing hangs.
"""
from stores import *


def story(c):
    c.options.update({"archive": c.archive, "archive-after": "1s", "erase-within": "60s"})
    c.begin()
    old = c.archived(c.archive, "ada", "bob")
    copy = c.folder("copy")
    copy_new(c.archive, copy)
    if CONTROL:
        os.rename(c.archive, c.archive + "-dead")
    for path in filter(os.path.isfile, glob.glob(c.archive + "/**", recursive=True)):
        os.mkfifo(path + "-pipe"), os.rename(path + "-pipe", path)
    time.sleep(10)
    if not CONTROL:
        os.rename(c.archive, c.archive + "-dead")
    os.rename(copy, c.archive)
    c.bought("new")
    say("The move was announced:", c.announce(c.archive), "The erasure gets", erase(c, "ada")[0])
    until(lambda: streets_in(c.archive) == {"bob", "new"}, 100)
    held = streets_in(c.archive)
    say("The archive has the addresses of", sorted(held), "Reads:", c.statuses(old), "status:", c.trouble())
    if held != {"bob", "new"}:
        roll(c)
        say("A rolling restart mends it:", bool(until(lambda: streets_in(c.archive) == {"bob", "new"}, 60)))
        return "100 s after the announced move, nothing is archived and the erased address is still in the archive"


main(story, shards=1)
