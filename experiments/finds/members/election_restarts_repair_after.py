#!/usr/bin/env python3
"""N6. Each new term of the directory counts a dead node's silence from zero. So after a freeze of 4 s, a node that has been
silent for longer than repair-after is not `lost`, and a restart that the manual allows closes shards for good.

--control leaves the freeze out.
"""
import re
from members import *


def script(folder):
    rig = Rig(folder, nodes=4, shards=4, repair_after="30s").up()
    orders = [rig.place(f"c{n}") for n in range(20)]
    until(lambda: at_rest(rig), 60, "rest")
    time.sleep(8)
    dead = next(node for node in rig.nodes if not (node.dir / "stores/directory-0").exists())
    term = lambda node: max(map(int, re.findall(r"Leading directory-0 in term (\d+)", node.log.read_text())), default=0)
    _, second, first = sorted((node for node in rig.nodes if node is not dead), key=term)
    dead.kill()
    time.sleep(24)
    first.signal(0 if CONTROL else signal.SIGSTOP)
    time.sleep(4)
    first.signal(signal.SIGCONT)
    time.sleep(17)
    say("a node has been silent for 45 s, with repair-after=30s")
    show(rig)
    assert unreadable(rig, orders, 3) == 0
    second.kill()
    second.start()
    closed = unreadable(rig, orders, 50)
    say(f"after a restart of another, {closed} of {len(orders)} orders could not be read for 50 s")
    return closed


run(script)
