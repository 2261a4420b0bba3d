#!/usr/bin/env python3
"""0.4.0's nodes and Stripe adapter leave calls in every state, and an outage of the fake Stripe leaves more in doubt. The nodes and then the
adapter are upgraded, every order is changed, and the cluster is restored to before those changes. Orders are compared with the fake's ledger.
--short ends after the upgrade. With --control the adapter is this build's from the start.
--old-adapter keeps 0.4.0's adapter and warehouse to the end. FINDS names experiments/finds, if this folder lies elsewhere."""
from shop import *

sys.path.insert(0, str(Path(os.environ.get("FINDS", Path(__file__).resolve().parent.parent)) / "adapter-and-restore" / "adapter"))
import rig as launchers
from fake_stripe import FakeStripe, error
from parts import disagreements

OLD_ADAPTER, SHORT = "--old-adapter" in sys.argv, "--short" in sys.argv
TROUBLES = {"drop": "drop", "lose": "lose", "busy": error(429, code="rate_limit"), "down": error(503, "api_error")}


class Stripe(FakeStripe):
    def serve(self, method, target, headers, body):
        if target.startswith("/v1/events"):
            return 200, {"object": "list", "has_more": False, "data": [
                {"object": "event", "id": "evt_" + refund["id"], "type": "refund.failed", "data": {"object": refund}}
                for refund in reversed(self.refunds) if refund["status"] == "failed"]}
        return super().serve(method, target, headers, body)


def story(rig):
    stripe, shop, outage, lapsed, hit = Stripe(PORT + 13), Shop(), set(), set(), set()
    shop.top.rmdir()
    shop.nodes, shop.about = 3, {"storefront_key": launchers.STOREFRONT, "operator_key": launchers.OPERATOR}
    shop.run = lambda program, *words: rig.run(program, *words, "--url", rig.nodes[0], "--operator-key", launchers.OPERATOR).stdout
    shop.ledger = lambda: [json.loads(line) | {"port": 0} for line in call("GET", PORT + 11, "/sim/ledger")[1].splitlines()]

    def judge(order, lines):
        wrong = disagreements(stripe, order.seen) + [name for name in Shop.disagreements(shop, order, lines) if name.endswith(("reservations", "bookings"))]
        # A small refund whose request was lost waits for an operator, and only the new adapter tells of returned ones.
        allowed = ["has a pending refund"] * (order.kind in ("small_drop", "small_down"))
        allowed += ["has a failed refund", "reads the wrong refunds"] * (order.kind == "returned")
        return [name for name in wrong if name not in allowed]

    def fault(step, intent):
        kind = (intent.get("payment_method") or "")[3:]
        order = intent.get("metadata", {}).get("larkspur_order")
        if step == "capture" and kind in ("lapsed", "renewed") and order not in lapsed:
            lapsed.add(order)
            intent["status"] = "canceled"
        own, _, trouble = kind.partition("_")
        if trouble in outage and order:
            if order in hit:
                return TROUBLES["busy" if trouble == "busy" else "down"]
            if step == {"small": "refund", "whole": "refund"}.get(own, own):
                hit.add(order)
                return TROUBLES[trouble]

    def add(kind, **more):
        orders = [Order(kind, copy, basket(kind, payment_token=f"cus_{kind}{copy}/pm_{kind}", **more)) for copy in range(2)]
        assert all(each(shop.place, orders))
        return orders

    def reach(orders, field, value):
        assert within(60, lambda: all(now[field] == value for now in each(shop.read, orders))), [brief(order.seen) for order in orders]

    def replace(*names):
        for name in names:
            rig.kill(name, signal.SIGTERM)
            command, env = rig.commands[name]
            rig.start(name, NEW, *command[1:], env=env)
            rig.ready()
        assert within(60, lambda: launchers.listening(PORT + 10) and launchers.listening(PORT + 11))

    def unpark(order):
        if order.seen["status"] == "stuck" or order.seen["charge"] == "failed":
            shop.act(order, "cancel" if order.copy and order.seen["status"] == "stuck" else "replay")

    stripe.fault, shop.disagreements, launchers.LARKSPUR = fault, judge, NEW if launchers.CONTROL else OLD
    rig.postgres(), rig.adapter(stripe)
    launchers.LARKSPUR = OLD
    rig.simulator("warehouse")
    for name in "backup", "archive":
        (rig.dir / name).mkdir()
    rig.cluster(3, "--retry-budget", "15s", "--backup", rig.dir / "backup", "--archive", rig.dir / "archive", "--archive-after", "2s", shards=2)
    nowhere = {"ship_to": ADDRESS | {"postal_code": "00000"}}
    refunded, returned, renewed = add("refunded"), add("returned"), add("renewed")
    owed = [order for trouble in TROUBLES for size in ("small", "whole") for order in add(f"{size}_{trouble}")]
    reach(add("lapsed") + renewed, "charge", "failed")
    each(unpark, renewed)
    reach(add("plain") + refunded + returned + renewed + owed, "charge", "charged")
    reach(add("empty") + add("nowhere", **nowhere), "status", "rejected")
    each(lambda order: shop.refund(order, "old", 300), refunded + returned)
    reach(refunded + returned, "amount_refunded", 300)
    shop.erase(returned[1])
    for refund in stripe.refunds:
        if stripe.intents[refund["payment_intent"]]["payment_method"] == "pm_returned":
            refund["status"] = "failed"
    outage.update(TROUBLES)
    for trouble in TROUBLES:
        add("capture_" + trouble), add("cancel_" + trouble, **nowhere)
    each(lambda order: shop.refund(order, "old", 300 if "small" in order.kind else None), owed)
    for trouble in TROUBLES:
        add("confirm_" + trouble)
    time.sleep(20)
    each(shop.read, shop.orders)
    say("0.4.0 leaves", rig.sql("SELECT operation, state, count(*) FROM keys GROUP BY 1, 2 ORDER BY 1, 2").split())
    rows = lambda: set(rig.sql("SELECT key, order_id, operation, plan, verdict FROM keys WHERE state IN ('decided', 'closed')"
                               f" AND order_id NOT IN {tuple(order.id for order in returned)}").splitlines() + rig.sql("TABLE calls").splitlines())
    before = rows()
    replace("node-0", "node-1", "node-2", *["adapter", "warehouse"] * (not OLD_ADAPTER))
    outage.clear()
    early = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    shop.settle(shop.orders, 100, unpark)
    shop.compare("after the upgrade")
    if SHORT:
        print(*[line for line in rig.log("adapter").splitlines() if "no second one" in line][-1:])
        return bool(shop.wrong), f"{len(shop.orders)} orders, {dict(shop.wrong)}"
    shop.run(NEW, "settings", "cluster-version=5")
    if not OLD_ADAPTER:
        def is_returned(order):
            order.seen = shop.ask("GET", order.path)[1]
            return order.seen["refunds"][0]["status"] == "failed"
        shop.check(within(130, lambda: all(each(is_returned, returned))), "a returned refund reads as paid")
    add("later")
    shop.settle(shop.orders, 10)
    each(lambda order: (shop.refund(order, "new", 200), shop.ship(order, "new")), shop.orders)
    shop.settle(shop.orders, 15)
    each(lambda order: shop.check((answer := shop.erase(order))[0] in (202, 409), "an erasure failed", order, answer), shop.orders[1::2])
    shop.compare("after the changes")
    shop.check(before <= rows(), "old rows have changed", None, before - rows())
    for number in range(3):
        rig.kill(f"node-{number}", signal.SIGTERM)
    for number in range(3):
        shutil.rmtree(rig.dir / f"node-{number}")
        (rig.dir / "node.properties").write_text(f"id={number}\nnodes={','.join(rig.nodes)}\nshards=2\ncluster-secret=secret-0123456789abcdef\n")
        rig.run(NEW, "restore", "--from", rig.dir / "backup", "--before", early, "--config", rig.dir / "node.properties", "--data-dir", rig.dir / f"node-{number}")
    for number in range(3):
        rig.start_again(f"node-{number}")
    rig.ready()
    say("".join(shop.run(NEW, "recover", "--json").split())[:120])
    shop.restored = True
    for order in shop.orders:
        order.erased = False
    shop.run(NEW, "settings", "cluster-version=5")
    shop.compare("after a restore")
    shop.settle(shop.orders, 20)
    return bool(shop.wrong), f"{len(shop.orders)} orders, {len(before)} old rows, {dict(shop.wrong)} {dict(shop.counts)}"


launchers.main(story)
