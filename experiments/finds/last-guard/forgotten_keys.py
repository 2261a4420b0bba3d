#!/usr/bin/env python3
"""A key is repeated after it was dropped (K7), or with `lost`, after `recover --forget-lost-orders` gave its order up.
With --control the simulator of payment lacks the guard, and the bug must show."""
import json
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "adapter-and-restore" / "adapter"))
from rig import CONTROL, OPERATOR, call, main, until


def story(rig):
    rig.simulator("payment")
    rig.simulator("warehouse")
    call("PUT", rig.payment + "/sim/settings", {"guard": not CONTROL})
    lost, folder, copy = "lost" in sys.argv, rig.dir / "node-0", rig.dir / "copy"
    (rig.dir / "archive").mkdir(0o700)
    rig.cluster(1, *([] if lost else ["--archive", rig.dir / "archive", "--archive-after", "2s", "--key-window", "5s"]), shards=1)
    if lost:
        rig.kill("node-0")
        rig.run("cp", "-a", folder, copy)
        rig.start_again("node-0")
        rig.ready()
    first = rig.place("ada")
    until(lambda: rig.read(first)["charge"] == "charged", "the charge")
    if lost:
        rig.kill("node-0")
        shutil.rmtree(folder)
        copy.rename(folder)
        for provider in (rig.payment, rig.warehouse):
            call("DELETE", provider + "/sim/positions")
        rig.start_again("node-0")
        until(lambda: "is closed" in rig.log("node-0"), "the shard to close")
        until(lambda: call("POST", rig.nodes[0] + "/v1/recovery", {"forget_lost_orders": True}, OPERATOR)[0] // 100 == 2, "a recovery")
    until(lambda: rig.place("ada")["id"] != first["id"], "the key to be forgotten")
    second = rig.place("ada")
    until(lambda: rig.read(second)["hold"] == "none" or rig.read(second)["charge"] == "charged", "the second order to end")
    ledger = [json.loads(line) for line in call("GET", rig.payment + "/sim/ledger")[1].splitlines()]
    captures, view = sum(line["result"] == "captured" for line in ledger), rig.read(second)
    return captures != 1 or view["reason"] != "duplicate", f"{captures} captures; the second order is {view['status']}, for {view['reason']}"


main(story)
