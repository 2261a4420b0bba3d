#!/usr/bin/env python3
"""A cluster is restored with `--before` and `--open-early`, and its old orders' files stay away, so the backup can't take its new orders yet.
A node that hands its shard over must then exit with 75. The nodes are stopped in turn, and the backup is restored to see what it has.
With --control the time given to `--before` is the same, but no orders follow it, so the undone history is short.
The cuts are scaled down, as in the project's own tests."""
import base64, glob
from rig import *


def large_lines():
    return [{"sku": "ITEM-%d" % n, "quantity": 1, "unit_price": 10, "metadata": {"note": base64.b64encode(os.urandom(360)).decode()}} for n in range(3)]


def story(c):
    c.env["LARKSPUR_JAVA_OPTS"] += " -Dlarkspur.cutBytes=80000"
    c.begin()
    for order in parallel(lambda n: c.accepted("old%d" % n, lines=large_lines()), range(120), 4):
        c.reach(order, charge="charged")
    until(lambda: all(glob.glob(c.data(node) + "/stores/*/rows/sealed-*.sst") for node in range(3)), 90, "sealed files")
    c.options["backup"] = c.backup
    c.operate("settings", "backup=" + c.backup)
    c.backed_up()
    before = now()
    time.sleep(2.5)
    for n in range(0 if CONTROL else 400):
        c.accepted("undone%d" % n)
    time.sleep(2)
    c.stop()

    mount = os.path.join(c.dir, "mount")
    os.symlink(c.backup, mount)
    c.restore("--before", before, "--open-early", source=mount)
    os.remove(mount)
    c.recover("--replay", check=False)
    waits = [{"name": "release", "before": "payment", "timeout": "30d", "then": "cancel"}]
    orders = [c.accepted("new%d" % n, waits=waits) for n in range(10)]
    time.sleep(5)
    say([line.strip() for line in c.operate("status", check=False)[1].splitlines() if "ackup" in line])
    leader = max(range(3), key=lambda node: max([line for line in c.log(node).splitlines() if "Leading orders-0" in line] or [""]))
    c.stop(leader)
    code = c.processes[leader].returncode
    say("node %d, which accepted the orders, has exited with %d" % (leader, code))
    c.stop()
    say("all exit codes:", [c.processes[node].returncode for node in range(3)])
    say(c.restore()[1])
    say(c.recover("--replay", "--accept-loss")[1])
    gone = sum(c.read(order, seconds=2)[1].get("code") == "order_unknown" for order in orders)
    say("%d of 10 orders read order_unknown" % gone)
    return gone and code == 0 and "the node that accepted them exited with 0, yet the restore lacks %d of 10 orders" % gone


main(story, founders=3, shards=1, backup=None)
