#!/usr/bin/env python3
"""A file of the backup is away while the first founder restores with --skip-damaged, and back for the others. They must refuse each other, or
serve every order.

--file=segment takes a piece of the log away, and not the full copy. With --control the file stays.
"""
from shop import *


def story(c):
    c.options["backup"] = c.backup
    c.begin(), await_backup(c, 1)
    shop = Shop(c)
    shop.trade("first"), shop.trade("second", rest=6)
    c.kill()
    segments = sorted(glob.glob(c.backup + "/**/log/*/*/*", recursive=True), key=os.path.getmtime)
    file = segments[-5] if option("file", "part") == "segment" else parts_of(c, 0)[0]
    shutil.copy(file, c.dir + "/away")
    if not CONTROL:
        os.remove(file)
    say(c.restore("--skip-damaged", nodes=[0])[1])
    shutil.copy(c.dir + "/away", file)
    c.restore("--skip-damaged", nodes=[1, 2])
    c.start(0, 1, 2)
    if not until(lambda: all(call(PORT + node, "GET", "/readyz")[0] == 200 for node in range(3)), 40):
        say("The founders are not ready:", c.log(0)[-700:])
        return "founders of one state refuse each other" if CONTROL else None
    say(c.operate("recover")[1])
    shop.check("recovered")
    for node in (1, 2) * 3:
        if not shop.wrong:
            roll(c, node), shop.check("after a restart of node %d" % node)
    return shop.verdict()


main(story, shards=1)
