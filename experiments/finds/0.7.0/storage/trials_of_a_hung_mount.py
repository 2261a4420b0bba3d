"""A node starts while the backup's mount hangs, and the script counts the threads that hang in it. With --control the mount fails instead.

Run it under `unshare -m`.
"""
from rig import *


def story(c):
    c.begin(), c.accepted("ada"), c.backed_up()
    c.kill(2)
    mount = c.mount(c.backup, 1) if CONTROL else HungMount(c.backup)
    try:
        c.start(2)
        counts = []
        for _ in range(9):
            time.sleep(60)
            counts.append([sum(open(path).read().startswith("backup-") for path in glob.glob("/proc/%d/task/*/comm" % c.processes[node].pid)) for node in range(3)])
            say("the backup's threads on nodes 0 to 2:", counts[-1])
    finally:
        mount and mount.end()
    return counts[-1][2] - counts[3][2] >= 5 and "node 2 gains a thread every 50 s"


main(story, shards=1)
