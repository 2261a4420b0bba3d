#!/usr/bin/env python3
"""K3. One of two nodes freezes, and a copy of its folder takes its place. The other then loses its disk, the copy dies, and the frozen one wakes.
No order may read 404, and all must be there once the copy runs again and the operator has given the word.

With --old-disk the other's folder goes back to the freeze instead. Only the providers can tell then, and no order may read 404.
"""
from members import *


def script(folder):
    rig = Rig(folder, nodes=2).up()
    a, b = rig.nodes
    orders = [rig.place(f"c{n}") for n in range(5)]
    time.sleep(2)
    b.signal(signal.SIGSTOP)
    time.sleep(2)
    second = Node(rig, 5)
    second.options = {"id": 1, "nodes": f"{a.url},{second.url}", "peers": ",".join(f"127.0.0.1:{n.port + 30}" for n in (a, second))}
    shutil.copytree(b.dir, second.dir)
    shutil.copytree(a.dir, folder / "old")
    rig.nodes = [a, second]
    until(second.start().ready, 60, "the copy")
    orders += [rig.place(f"d{n}") for n in range(10)]
    time.sleep(2)
    second.kill()
    a.kill()
    a.wipe()
    if "--old-disk" in sys.argv:
        shutil.copytree(folder / "old", a.dir)
    rig.nodes = [a.start(), b]
    b.signal(signal.SIGCONT)
    time.sleep(20)
    answers = statuses(rig, orders, 1)
    say(answers, call(a.port, "GET", "/readyz")[:2])
    if 404 in answers or "--old-disk" in sys.argv:
        return 404 in answers
    b.kill()
    rig.nodes = [a, second.start()]
    time.sleep(15)
    (a.dir / "one-peer/release").mkdir()
    return unreadable(rig, orders, 30)


run(script)
