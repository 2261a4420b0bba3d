#!/usr/bin/env python3
"""B2. One of three nodes is lost. A second freezes and gets a stand-in. The third loses its disk, the stand-in dies, and the frozen one wakes.

--control keeps the third node's disk.
"""
from members import *


def script(folder):
    rig = Rig(folder, shards=3, repair_after="8s").up()
    a, b, c = rig.nodes
    orders = [rig.place(f"c{n}") for n in range(5)]
    c.kill()
    until(lambda: seat(rig, c)["state"] == "lost", 60, "lost")
    time.sleep(4)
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
    if not CONTROL:
        a.wipe()
    a.start()
    time.sleep(20)
    c.start()
    until(lambda: all(n.ready() for n in rig.nodes), 40)
    answers = [rig.ask("GET", path_of(order), patience=3)[0] for order in orders]
    say(answers)
    return set(answers) != {200}


run(script)
