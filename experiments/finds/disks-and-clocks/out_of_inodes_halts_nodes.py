#!/usr/bin/env python3
"""A disk that says "No space left on device" should give storage_full, and reads should go on (O9, O2). Here all disks run out of inodes, with bytes to spare.
--control: they run out of bytes."""
from base import *
own_namespaces()


def story(c):
    c.data = lambda n: c.dir + "/disk-%d/data" % n
    for n in range(3): small_disk(c.folder("disk-%d" % n), "400m,nr_inodes=2000")
    c.begin()
    order = c.charged([c.accepted("ada", "k")])[0]
    for n in range(3): subprocess.run("cat /dev/zero >filler" if CONTROL else "touch $(seq 2000)", shell=True, cwd=c.dir + "/disk-%d" % n, stderr=subprocess.DEVNULL)
    until(lambda: c.place("bob", uuid7(), 0, 0) and len(c.running()) < 2, 50)
    ended = {n: c.processes[n].returncode for n in range(3) if n not in c.running()}
    c.start(*ended)
    time.sleep(20)
    say("ended:", ended, "; 20 s after their restart:", {n: c.processes[n].poll() for n in range(3)}, "; reads:", [c.read(order, n, 0)[0] for n in range(3)])
    if ended: return "nodes halted"


main(story, erase_within="60s")
