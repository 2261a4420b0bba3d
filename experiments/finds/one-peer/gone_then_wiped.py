#!/usr/bin/env python3
"""One of three nodes is gone, and another then loses its disk. `status` must name the wait through either node, and one word must end it.
With --two the cluster has only two nodes. With --both the sound node restarts at the same time.
"""
from base import *


def script(folder):
    rig = Rig(folder, nodes=2 if "--two" in sys.argv else 3, shards=6, repair_after="8s").up()
    a, b, *third = rig.nodes
    shoppers = Shoppers(rig)
    for c in third:
        c.kill()
        until(lambda: seat(rig, c)["state"] == "lost", 60, "lost")
        until(lambda: rig.ask("POST", "/v1/nodes/2/gone")[0] < 300, 30, "gone")
    time.sleep(5)
    b.kill()
    b.wipe()
    if "--both" in sys.argv:
        a.kill()
        a.start()
    b.start()
    until(lambda: asks(b) and all(call(node.port, "GET", "/readyz")[0] for node in (a, b)), 90, "the wait")
    time.sleep(3)
    told = []
    for node in (a, b):
        done = subprocess.run([rig.launcher, "status", "--url", node.url, "--operator-key", OPERATOR], capture_output=True, text=True, timeout=90)
        told.append("only nodes" in done.stdout and "catching up" not in done.stdout)
        metrics = str(call(node.port, "GET", "/metrics", headers={"Authorization": "Bearer " + OPERATOR})[1]).splitlines()
        say(node.name, call(node.port, "GET", "/readyz")[:2], [line for line in metrics if line.startswith("larkspur_replicas")], "\n" + done.stdout + done.stderr)
    (b.dir / "one-peer/release").mkdir(0o755)
    ready = until(lambda: a.ready() and b.ready(), 60)
    say("after the word:", call(b.port, "GET", "/readyz")[:2])
    return not ready or shoppers.lost() or not all(told)


run(script)
