"""K28: two customers are erased, one of them in the archive. Then the nodes and the archive's files go back to before that.

--control erases them again afterwards.
"""
import os, shutil, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "archive"))
from rig import *


def story(c):
    def erase():
        say("The erasures get", [c.insist("POST", "/v1/customers/%s/erase" % who)[0] for who in ("ada", "cy")])

    c.options.update({"archive": c.archive, "archive-after": "1s", "backup": c.backup, "erase-within": "60s"})
    c.begin()
    ada, bob = c.archived(c.archive, "ada", "bob")
    c.operate("settings", "archive-after=1h")
    cy, = c.bought("cy")
    until(lambda: " s behind" in c.operate("status")[1], 60, "the backup"), time.sleep(3)
    moment, copy = now(), c.folder("copy")
    copy_new(c.archive, copy)
    erase()
    until(lambda: streets_in(c.archive) == {"bob"}, 60, "the sweep")

    c.stop(), c.restore("--before", moment), c.recover()
    if CONTROL:
        erase()
    shown = [bool(c.read(order)[1]["ship_to"]) for order in (ada, bob, cy)]
    say("After the restore, the orders show their addresses:", shown)

    time.sleep(25)
    for folder in glob.glob(c.archive + "/*/orders"):
        shutil.rmtree(folder)
    copy_new(copy, c.archive)
    say("The files are put back, with", sorted(streets_in(c.archive)))
    if CONTROL:
        erase()
    until(lambda: streets_in(c.archive) == {"bob"}, 60)
    kept = sorted(streets_in(c.archive))
    return (shown, kept) != ([False, True, False], ["bob"]) and "addresses shown: %s, and in the archive: %s" % (shown, kept)


main(story, shards=1)
