#!/usr/bin/env python3
"""Nodes go from OLD_LARKSPUR (0.4.0) to this build, back and forth again, and are then raised to cluster version 5 and restored to before that.
Half of all reservations are turned down or lose their answers meanwhile. Both providers stay on 0.4.0."""
import random
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "changes-and-keys"))
from rig import *


def story(c):
    c.options["backup"], c.program = c.backup, os.environ["OLD_LARKSPUR"]
    c.begin()
    c.warehouse.rule = lambda operation, body: 503 if operation == "reserve" and random.random() < 0.3 else None
    c.faults("warehouse", {"fault": "lose_reply", "operation": "reserve", "share": 0.3})
    orders, done = [], threading.Event()

    def sell():
        while not done.wait(0.2):
            name = "c%d" % len(orders)
            orders.append(until(lambda: (answer := c.place(name, "k", random.randrange(3), seconds=0))[0] == 202 and answer[1], 90, "an order"))

    seller = threading.Thread(target=sell, daemon=True)
    seller.start()
    for c.program in (LARKSPUR, os.environ["OLD_LARKSPUR"], LARKSPUR):
        for node in range(3):
            time.sleep(4)
            c.stop(node)
            c.start(node)
            c.ready(node)
    time.sleep(15)
    before, raised = now(), time.time()
    c.operate("settings", "cluster-version=5")
    time.sleep(15)
    done.set()
    seller.join()
    c.kill()
    c.restore("--before", before)
    c.warehouse.rule = lambda operation, body: None
    c.faults("warehouse")
    c.recover()

    def ending(order):
        view, effects = c.read(order)[1], collections.Counter(c.effects(order))
        return (view.get("status"), view.get("total"), effects["reserve:reserved"] - effects["release:released"], effects["book:booked"],
                effects["capture:captured"])

    def endings():
        return collections.Counter(parallel(ending, orders, 4))

    sound = {("confirmed", 3998, 1, 1, 1), ("cancelled", 3998, 0, 0, 0), (404, None, 0, 0, 0)}
    until(lambda: endings().keys() <= sound, 90)
    sent = [each for each in c.warehouse.seen if each["operation"] == "reserve"]
    named = [each["at"] for each in sent if "client_key_digest" in each["body"]]
    changed = len({(each["key"], json.dumps(each["body"])) for each in sent}) - len({each["key"] for each in sent})
    say(endings(), collections.Counter(each["status"] for each in sent), len(named), "named the key")
    if endings().keys() - sound or changed or min(named) < raised:
        return "an order ended wrongly, a key was named too early, or a body changed (%d did)" % changed


main(story, proxied=True)
