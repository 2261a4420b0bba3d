#!/usr/bin/env python3
"""`unpaid` (K17): a hold ends before its capture. `hang` (K53): an order is cancelled while its reservation hangs.
`leaderless` (K24): payment's nodes die while an order waits."""
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "connectors"))
from rig import CONTROL, OPERATOR, call, main, until, within


def control(provider, what, body):
    assert call("PUT", f"{provider}/sim/{what}", body)[0] < 300


def unpaid(rig):
    rig.cluster(3)
    control(rig.payment, "settings", {"hold_lifetime_s": 60 if CONTROL else 10})
    control(rig.payment, "faults", [{"fault": "refuse", "operation": "capture"}])
    order = rig.place("ada")
    time.sleep(12)
    control(rig.payment, "faults", [])
    within(90, lambda: rig.read(order)["charge"] != "charging")
    seen = rig.read(order)
    return seen["charge"] != "charged", f"it is {seen['status']}, and its charge reads {seen['charge']}"


def hang(rig):
    rig.cluster(3)
    control(rig.warehouse, "faults", [{"fault": "refuse" if CONTROL else "hang"}])
    order = rig.place("ada")
    time.sleep(3)
    until(lambda: call("POST", rig.path(order) + "/cancel", {}, OPERATOR)[0] == 202, "the cancellation")
    within(40, lambda: rig.read(order)["hold"] == "none")
    hold = rig.read(order)["hold"]
    return hold != "none", "its hold reads " + hold


def leaderless(rig):
    steps = [f"--service-nodes={name}=3+4+5" for name in ("payment", "stock", "shipping")]
    rig.cluster(6, "--service-nodes=intake=0+1+2", *steps, shards=1)
    control(rig.payment, "faults", [{"fault": "refuse", "match": "tok_"}])
    order = rig.place("ada")
    until(lambda: rig.read(order)["reason"] == "payment_unavailable", "a failed call")
    for number in () if CONTROL else (3, 4, 5):
        rig.kill(f"node-{number}")
    time.sleep(3)
    before = rig.read(order)
    time.sleep(35)
    after = rig.read(order)
    attended = after["attempt"] > before["attempt"], after["reason"] == "payment_unavailable"
    return attended != (CONTROL, CONTROL), f"attempt {before['attempt']}, then {after['attempt']} with the reason {after['reason']}"


def story(rig):
    rig.simulator("payment")
    rig.simulator("warehouse")
    return {"unpaid": unpaid, "hang": hang, "leaderless": leaderless}[sys.argv[1]](rig)


main(story)
