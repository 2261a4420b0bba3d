#!/usr/bin/env python3
"""At storage_full, the orders that have reached the warehouse keep failing, and it has no health check. The others must go on within the retry budget (K40)."""
import os, sys
sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "disks-and-clocks"))
from base import *
own_namespaces()


def story(c):
    c.data = lambda n: c.dir + "/disk-%d/data" % n
    for n in range(3): small_disk(c.folder("disk-%d" % n), "400m")
    c.begin()
    c.warehouse.rule = lambda operation, body: 404 if operation in ("reserve", "book") and not body else None
    c.faults("payment", {"fault": "refuse"})
    lines = lambda name: [{"sku": sku, "quantity": 1, "unit_price": 9} for sku in ["OWN-%s-" % name] + [secrets.token_hex(100) for _ in range(99)]]
    orders = parallel(lambda name: c.accepted(name, "k", lines=lines(name), payment_token="tok_" + name), ["c%d" % n for n in range(700)], 4)
    for n in range(3): subprocess.run(["fallocate", "-l", str(shutil.disk_usage(c.data(n)).free - (90 << 20)), c.data(n) + "-filler"], check=True)
    c.faults("warehouse", {"fault": "refuse"})
    time.sleep(3)
    c.faults("payment")
    time.sleep(20)
    held = lambda: {entry["order"] for entry in c.ledger() if entry.get("operation") == "authorize" and entry.get("result")}
    bad = held()
    say(len(bad), "orders have reached the warehouse, and a new one gets", c.place("new", "k", 0, 0)[1].get("code"))
    c.faults("warehouse", *({"fault": "refuse", "match": "OWN-%s-" % order["customer"]} for order in orders if order["id"] in bad))
    until(lambda: time.sleep(3) or len(held()) == len(orders), 120)
    say(len(orders) - len(held()), "sound orders are held up")
    if len(held()) < len(orders): return "sound orders wait behind the bad ones"


main(story, shards=6, proxied=True)
