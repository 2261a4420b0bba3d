#!/usr/bin/env python3
"""Orders get random refunds, retries and failures before and after one moment. The nodes and the Stripe adapter are restored to it, and each order must
show the same refunds and debts. Usage: refunds_through_restores.py SEED ORDERS [--adapter-only]. With --control only the nodes are restored.
"""
import collections, random
from concurrent.futures import ThreadPoolExecutor
from shop import *


def story(rig):
    stripe, pool, flags = start(rig), ThreadPoolExecutor(8), collections.defaultdict(list)
    lines = [{"sku": "SKU-%d" % line, "quantity": 2, "unit_price": 1000} for line in range(100)]
    orders = [dict(rig.place("shopper-%d" % number, basket("cus_1/pm_ok") | {"lines": lines}), dice=random.Random(int(sys.argv[1]) * 1000 + number), log=[], sent=[])
              for number in range(int(sys.argv[2]))]
    for order in orders:
        until(lambda: rig.read(order)["charge"] == "charged", "the charge")

    def ask(order, body):
        key = str(uuid.uuid4())
        status, answer = rig.change(order, "/refunds", body, key)
        if status == 202:
            order["sent"].append((body, key, answer["id"]))
            order["log"].append("%s: %d for %d lines, of %s" % (answer["id"][:8], body["amount"], len(body.get("lines", [])), [id[:8] for id in body["retry_of"]]))
            until(lambda: status_of(rig, order, answer["id"]) != "pending", "the refund")

    def walk(order):
        dice = order["dice"]
        for _ in range(dice.randint(0, 2)):
            if (debts := owed(rig, order)) and dice.random() < .7:
                ask(order, {"amount": sum(debts.values()) // dice.choice([1, 2]), "retry_of": list(debts)})
            else:
                some = dice.sample(range(100), dice.choice([1, 2, 100]))
                ask(order, {"amount": 1000 * len(some), "lines": [{"line": line, "quantity": 1} for line in some], "retry_of": []})
        back = [each["id"] for each in rig.read(order).get("refunds", []) if each["status"] == "refunded" and dice.random() < .5]
        for id in back:
            stripe.end_refund(at_stripe(stripe, id), "failed")
            order["log"].append("back: " + id[:8])
        return [(order, id) for id in back]

    def round():
        for order, id in [pair for pairs in pool.map(walk, orders) for pair in pairs]:
            until(lambda: status_of(rig, order, id) == "failed", "a refund to come back", 200)

    def shown(order):
        return sorted((each["id"][:8], each["amount"], each["status"], str(each.get("lines")), str(each.get("retry_of"))) for each in rig.read(order).get("refunds", [])), owed(rig, order)

    round()
    moment = backed_up()
    rig.dump_adapter()
    for order in orders:
        order["log"].append("dump")
    round()
    before = list(map(shown, orders))
    if "--adapter-only" in sys.argv:
        rig.restore_adapter()
    else:
        if not CONTROL:
            os.killpg(rig.processes["node-0"].pid, signal.SIGSTOP)
            rig.kill("adapter")
            rig.run(rig.pg_programs / "psql", *rig.pg_where, "-q", "-f", rig.dir / "dump.sql")
            rig.sql("DELETE FROM fences")
            rig.start_again("adapter")
            until(lambda: listening(PORT + 10), "the adapter")
        rig.restore_node(moment, 1)
    within(130, lambda: list(map(shown, orders)) == before, 3)
    for order, was in zip(orders, before):
        if (now := shown(order)) != was:
            flags["changed"].append(order["log"] + [str([each[:3] for each in was[0]]), str([each[:3] for each in now[0]]), str(was[1]), str(now[1])])
        for body, key, id in order["sent"]:
            if (answer := rig.change(order, "/refunds", body, key)[1]).get("id") != id:
                flags["a repeat got %s" % answer.get("code")].append(order["log"])
    time.sleep(5)
    made = collections.Counter(each["metadata"]["larkspur_refund"] for each in stripe.refunds)
    for what, logs in flags.items():
        for log in sorted(logs, key=len)[:4]:
            print(what, *log, sep="\n  ")
    return bool(flags) or max(made.values()) > 1, "%d refunds, made at most %d times, flags %s" % (len(made), max(made.values()), {what: len(logs) for what, logs in flags.items()})


main(story)
