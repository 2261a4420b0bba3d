#!/usr/bin/env python3
"""`late` (K16): Stripe holds a refund's request until it has forgotten the key. `returned` (K19): the bank sends a paid refund back.
With `restored`, the nodes are then put back to before that, and the order is read at once."""
import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "connectors"))
from fake_stripe import FakeStripe
from parts import operate, refund
from rig import CONTROL, PORT, basket, main, until, within


class Stripe(FakeStripe):
    hold_next, held = False, None

    def serve(self, method, target, headers, body):
        if target.startswith("/v1/events"):
            events = [{"object": "event", "id": "evt_" + each["id"], "type": "refund.failed", "data": {"object": each}}
                      for each in reversed(self.refunds) if each["status"] == "failed"]
            return 200, {"object": "list", "data": events, "has_more": False}
        if self.hold_next and (method, target) == ("POST", "/v1/refunds"):
            self.hold_next, self.held = False, (method, target, headers, body)
            return None
        return super().serve(method, target, headers, body)


def restart(rig, change):
    for number in range(3):
        rig.kill(f"node-{number}")
    for number in range(3):
        change(rig.dir / f"node-{number}")
        rig.start_again(f"node-{number}")
    rig.ready()


def put_back(folder):
    shutil.rmtree(folder)
    shutil.move(f"{folder}.copy", folder)


def story(rig):
    stripe, late = Stripe(PORT + 13), "late" in sys.argv
    rig.postgres()
    rig.adapter(stripe)
    rig.simulator("warehouse")
    rig.cluster(3)
    order = rig.place("ada", basket("cus_1/pm_good"))
    until(lambda: rig.read(order)["charge"] == "charged", "the charge")
    stripe.hold_next = late and not CONTROL
    until(lambda: refund(rig, order, "r", 500)[0] == 202, "the refund")

    def status():
        return rig.read(order)["refunds"][0]["status"]

    if late and not CONTROL:
        time.sleep(10)
        stripe.saved.clear()
        stripe.serve(*stripe.held)
    until(lambda: status() == "refunded", "its payment")
    if not late and not CONTROL:
        if "restored" in sys.argv:
            restart(rig, lambda folder: rig.run("cp", "-a", folder, f"{folder}.copy"))
        stripe.refunds[0]["status"] = "failed"
        within(130, lambda: status() == "failed")
        if "restored" in sys.argv:
            restart(rig, put_back)
            until(lambda: operate(rig, "recover")[0] == 0, "recovery")
    paid, shown = sum(each["amount"] for each in stripe.refunds if each["status"] == "succeeded"), rig.read(order)["amount_refunded"]
    return paid != shown, f"Stripe has paid {paid}, and the order shows {shown} and a refund that reads {status()}"


main(story)
