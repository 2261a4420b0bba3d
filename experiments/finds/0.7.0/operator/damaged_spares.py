#!/usr/bin/env python3
"""A node returns after its replica was rebuilt elsewhere, and some of its sealed files are damaged. They become its spares. It is given the shard again,
is made to lead, and the other replicas are rebuilt one after the other. Every order must be right in the end. The cuts are scaled down."""
import hashlib, random
from rig import *


def story(c):
    def holders():
        return sorted(c.insist("GET", "/v1/topology")[1]["shards"][0]["nodes"])

    def unsound(node):
        return sum(hashlib.sha256(open(path, "rb").read()).hexdigest()[:32] not in path for path in c.sealed(node))

    def leader():
        return max((line, node) for node in range(4) for line in c.log(node).splitlines() if "Leading orders-0" in line)[1]

    def wrong():
        return [view for order, (status, view) in zip(orders, parallel(lambda order: c.read(order, 2, seconds=30), orders, 4)) if status != 200 or view["lines"] != order["lines"]]
    c.begin()
    orders = parallel(lambda n: c.accepted("c%d" % n, lines=large_lines(20)), range(300), 4)
    until(lambda: c.sealed(2), 130, "sealed files")
    time.sleep(5)
    c.kill(2)
    for path in c.sealed(2)[::4]:
        flip(path, random.random())
    until(lambda: holders() == [0, 1, 3], 90, "a repair")
    c.start(2)
    say("spares:", len(until(lambda: glob.glob(c.data(2) + "/stores/spare/*"), 100) or []))
    c.ask("POST", "/v1/nodes/3/drain")
    until(lambda: holders() == [0, 1, 2], 90, "the move back")
    say("%d of node 2's %d sealed files are damaged" % (unsound(2), len(c.sealed(2))))
    paused = None
    for _ in range(12):
        if (former := leader()) != 2:
            c.processes[former].send_signal(signal.SIGSTOP), until(lambda: leader() != former, 5)
            if leader() == 2:
                paused = wrong()
            c.processes[former].send_signal(signal.SIGCONT), time.sleep(2)
            if paused is not None:
                break
    say("node 2 has led and been read:", paused is not None)
    found = (paused or []) + wrong()
    for node in (0, 1):
        c.ready(0, 1, 2), c.kill(node), c.empty(node), c.start(node), c.ready(0, 1, 2)
    found += wrong()
    say("damaged files:", [unsound(node) for node in range(3)], "mended:", c.log(2).count("Mended"))
    return found and str(found[0])[:300]


main(story, founders=4, shards=1, repair_after="8s", java="-Dlarkspur.cutBytes=1000000")
