#!/usr/bin/env python3
"""B2, M1 (K3 after an upgrade). One of three nodes is lost under 0.4.0 (OLD_LARKSPUR), and the other two are upgraded. Their groups stay at two members.
One then freezes and gets a stand-in, the other loses its disk, the stand-in dies, and the frozen one wakes. --control begins on the new release.
"""
from members import *


def script(folder):
    rig = Rig(folder, shards=3, repair_after="8s", launcher=None if CONTROL else os.environ["OLD_LARKSPUR"]).up()
    a, b, c = rig.nodes
    orders = [rig.place(f"c{n}") for n in range(5)]
    c.kill()
    until(lambda: seat(rig, c)["state"] == "lost", 60, "lost")
    time.sleep(4)
    for node in rig.nodes:
        rig.launcher = node.launcher = os.environ["LARKSPUR"]
        if node is not c and not CONTROL:
            node.stop()
            until(node.start().ready, 60, "an upgraded node")
    time.sleep(5)
    b.signal(signal.SIGSTOP)
    second = Node(rig, 5)
    second.options = {"id": 1, "nodes": ",".join(n.url for n in (a, second, c)), "peers": ",".join(f"127.0.0.1:{n.port + 30}" for n in (a, second, c))}
    second.start()
    rig.nodes = [a, second]
    try:
        if until(lambda: not unreadable(rig, orders, 2), 25):
            orders += [rig.place(f"d{n}") for n in range(10)]
            time.sleep(2)
        say(len(orders), "orders were accepted")
    finally:
        second.kill()
        rig.nodes = [a, b, c]
        a.kill()
        b.signal(signal.SIGCONT)
    a.wipe()
    a.start()
    time.sleep(20)
    c.start()
    # The runbook allows the word only if no other process has taken part in the peer's name.
    if (a.dir / "one-peer").exists() and len(orders) == 5:
        (a.dir / "one-peer/release").mkdir()
    until(lambda: all(n.ready() for n in rig.nodes), 40)
    answers = [rig.ask("GET", path_of(order), patience=3)[0] for order in orders]
    say(answers)
    return set(answers) != {200}


run(script)
