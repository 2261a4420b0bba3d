#!/usr/bin/env python3
"""Holds at Stripe expire before their captures, and a third of the cards are declined by then. The adapter and a node are killed during
the replays. The failed charges are dismissed, the cards work again, and all nodes are restored to before the holds' end."""
import random
import sys
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "connectors"))
from fake_stripe import FakeStripe, error
from parts import operate
from rig import *


class Stripe(FakeStripe):
    lifetime, declining = 25, False

    def execute(self, step, intent, given):
        if step == "confirm" and self.declining and intent["payment_method"] == "pm_weak":
            intent["payment_method"] = "pm_empty"
        answer = super().execute(step, intent, given)
        if step == "confirm" and answer[0] == 200:
            intent["latest_charge"]["payment_method_details"]["card"]["capture_before"] = int(time.time()) + self.lifetime
        return answer


def story(rig):
    stripe, backup = Stripe(PORT + 13), rig.dir / "backup"
    backup.mkdir()
    rig.postgres()
    rig.adapter(stripe)
    rig.simulator("warehouse")
    rig.cluster(3, "--backup", backup)
    stripe.fault = lambda step, intent: error(503) if step == "capture" else None
    orders = [rig.place(f"c{n}", basket("cus_1/" + ("pm_good" if n % 3 else "pm_weak"))) for n in range(60)]
    until(lambda: all(rig.read(order)["status"] == "confirmed" for order in orders), "the confirmations")
    time.sleep(27)
    before = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    time.sleep(2)
    for hold in stripe.holds:
        hold["status"] = "canceled"
    stripe.lifetime, stripe.declining, stripe.delay = 86400, True, lambda step, intent: random.uniform(0.05, 0.8)
    stripe.fault = lambda step, intent: random.random() < 0.05 and random.choice(["drop", "lose"]) or None
    until(lambda: len(stripe.holds) > len(orders) + 2, "new holds")
    for name in "adapter", "node-1":
        rig.kill(name)
        rig.start_again(name)

    def endings():
        within(150, lambda: all(rig.read(order)["charge"] != "charging" for order in orders), 2)
        found = Counter((now["charge"], *(hold["status"] for hold in stripe.holds_of(now))) for now in map(rig.read, orders))
        print(dict(found), flush=True)
        return found

    first = endings()
    for order in orders[::3]:
        until(lambda: call("POST", rig.path(order) + "/dismiss", key=OPERATOR)[0] == 202, "a dismissal")
    stripe.declining = False
    for n in range(3):
        rig.kill(f"node-{n}")
    for n in range(3):
        shutil.rmtree(rig.dir / f"node-{n}")
        rig.run(LARKSPUR, "restore", "--from", backup, "--data-dir", rig.dir / f"node-{n}", "--id", n, "--nodes", ",".join(rig.nodes),
                "--cluster-secret", "secret-0123456789abcdef", "--before", before)
    for n in range(3):
        rig.start_again(f"node-{n}")
    rig.ready()
    until(lambda: operate(rig, "recover")[0] == 0, "recovery")
    time.sleep(15)
    wanted = {("charged", "canceled", "succeeded"): 40, ("failed", "canceled"): 20}
    return not endings() == first == wanted, "the endings before and after the restore are above"


main(story)
