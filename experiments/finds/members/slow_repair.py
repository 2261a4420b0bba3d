#!/usr/bin/env python3
"""K43. A node that has lost its disk gets 40 KB/s from each peer, and must still be rebuilt. --control leaves its links fast."""
from members import *


def script(folder):
    rig = Rig(folder, shards=1, cables=True).up()
    # A shorter history would come from the log, and not as a snapshot.
    for n in range(2500):
        rig.place(f"c{n}", basket(metadata={"note": os.urandom(100).hex()}))
    time.sleep(65)
    slow = rig.nodes[2]
    slow.kill()
    slow.wipe()
    rig.rates = {} if CONTROL else {slow.place: 40_000}
    say("the repair begins")
    well = until(slow.start().ready, 200, pause=1)
    say("ready:", bool(well), "with", sum(f.stat().st_size for f in (slow.dir / "stores").rglob("*")), "bytes")
    say(*[line + "\n" for line in slow.log.read_text().splitlines() if "snapshot" in line][-6:])
    return not well


run(script)
