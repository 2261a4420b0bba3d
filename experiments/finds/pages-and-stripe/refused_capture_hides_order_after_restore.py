#!/usr/bin/env python3
"""Stripe answers one order's capture with 403 when the cluster is restored. The order, its customer's list and an export must be
readable after `recover`, at the latest after WAIT seconds (default 30). TRIGGER=cancel refuses a void instead. With --control the
refusals end just before the restore."""
from common import *

STEP, WAIT = os.environ.get("TRIGGER", "capture"), int(os.environ.get("WAIT", 30))


def story(rig):
    (backup := rig.dir / "backup").mkdir()
    stripe = with_stripe(rig, "--backup", backup, shards=1)
    stripe.fault = lambda step, _: error(403) if step == STEP else None
    order = rig.place("ada", basket("cus_a/pm_a") | {"ship_to": SHIP_TO | {"postal_code": "00000" if STEP == "cancel" else "12345"}})
    until(lambda: stripe.counts[STEP, 403], "the refusal")
    time.sleep(8)
    rig.kill("node-0")
    if CONTROL:
        stripe.fault = lambda *_: None
    (rig.dir / "node-0").rename(rig.dir / "old")
    rig.run(LARKSPUR, "restore", "--from", backup, "--data-dir", rig.dir / "node-0", "--id", 0, "--nodes", rig.nodes[0],
            "--cluster-secret", "secret-0123456789abcdef")
    rig.start_again("node-0")
    rig.ready()
    code, text = operate(rig, "recover", timeout=200)
    within(WAIT, lambda: call("GET", rig.path(order), key=STOREFRONT)[0] == 200, 2)
    seen = [call("GET", url, key=STOREFRONT)[0] for url in (rig.path(order), rig.nodes[0] + "/v1/customers/ada/orders")]
    print(text[-500:], operate(rig, "status")[1], sep="\n")
    return max(seen) > 200, (f"recover exits {code}, the order and the list get {seen}, export exits {operate(rig, 'export')[0]}, "
                             f"and there are {len(letters(rig))} dead letters")


main(story)
