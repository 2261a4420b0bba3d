#!/usr/bin/env python3
"""Payment's adapter stops declaring `amendments` while amended orders wait. Their waits are passed, so their captures are held back.
Orders that were never amended must still be charged at once. COUNT is the number of amended orders, 200 by default.

With --control the adapter keeps the ability.
"""
from concurrent.futures import ThreadPoolExecutor

from rig import *

COUNT = int(os.environ.get("COUNT", 200))
WAITS = [{"name": "edit", "before": "shipping", "timeout": "1h", "then": "cancel"}, {"name": "ship", "before": "confirm", "timeout": "1h", "then": "cancel"}]


def story(rig):
    rig.simulator("payment")
    rig.simulator("warehouse")
    rig.cluster(1, shards=1)

    def waiting(name):
        content = basket() | {"waits": WAITS}
        content["lines"][0]["quantity"] = 2
        order = rig.place(name, content)
        until(lambda: rig.read(order)["waits"][0]["state"] == "open", "the first wait")
        return order

    def amended(number):
        order = waiting(f"amended-{number}")
        assert rig.change(order, "/waits/edit/pass", {"quantities": [1]})[0] == 202
        until(lambda: rig.read(order)["waits"][1]["state"] == "open", "the second wait")
        return order
    pool = ThreadPoolExecutor(20)
    orders, probe = list(pool.map(amended, range(COUNT))), waiting("probe")
    if not CONTROL:
        assert call("PUT", rig.payment + "/sim/settings", {"lacks": ["amendments"]})[0] < 300
        until(lambda: "does not declare" in rig.change(probe, "/waits/edit/pass", {"quantities": [3]})[1]["detail"], "the node to hear of it")
    list(pool.map(lambda order: rig.change(order, "/waits/ship/pass", {}), orders))
    plain = []
    for number in range(40):
        plain.append((rig.place(f"plain-{number}"), time.monotonic()))
        time.sleep(1)
        late = [round(time.monotonic() - at) for order, at in plain if rig.read(order)["charge"] != "charged"]
        if number % 5 == 4:
            print("Seconds for which plain orders have been waiting:", late)
    time.sleep(5)
    late = [now for order, _ in plain if (now := rig.read(order))["charge"] != "charged"]
    print(rig.command("status"))
    return bool(late), f"{len(late)} of 40 orders without an amendment are not charged: {[(now['status'], now['reason'], now['charge']) for now in late[:2]]}"


main(story)
