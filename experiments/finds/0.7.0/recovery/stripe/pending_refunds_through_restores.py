#!/usr/bin/env python3
"""The node and the Stripe adapter are restored to before refunds that are pending, paid or failed, and some of those fail before, while or after the
node is away. Each order must come to show what Stripe has. The restore is then repeated. With --control only the node is restored."""
import itertools
from shop import *


def story(rig):
    stripe, flags = start(rig), []
    cases = list(itertools.product(["pending", "succeeded"], ["never", "before", "away", "after"], ["first", "retry", "second"]))
    orders = [two_mugs_and_a_teapot(rig, "%s-%s-%s" % case) for case in cases]
    debts = {}
    for order, (_, _, kind) in zip(orders, cases):
        if kind != "first":
            stripe.refund_status = lambda: "failed" if kind == "retry" else "succeeded"
            debts[order["id"]] = rig.change(order, "/refunds", mugs(1), "earlier")[1]["id"]
            until(lambda: status_of(rig, order, debts[order["id"]]) != "pending", "a refund")
    moment = backed_up()
    rig.dump_adapter()
    for order, (state, _, kind) in zip(orders, cases):
        stripe.refund_status = lambda: state
        order["body"] = {"amount": 1000, "retry_of": [debts[order["id"]]]} if kind == "retry" else mugs(1) | {"retry_of": []}
        order["refund"] = rig.change(order, "/refunds", order["body"], "later")[1]["id"]
        until(lambda: at_stripe(stripe, order["refund"]), "the refund")
    stripe.refund_status = lambda: "succeeded"

    def end(when):
        for order, (state, fails, _) in zip(orders, cases):
            if fails == when or (when == "after" and (state, fails) == ("pending", "never")):
                stripe.end_refund(at_stripe(stripe, order["refund"]), "failed" if fails == when else "succeeded")

    def wrong():
        for order, (_, _, kind) in zip(orders, cases):
            state = {"succeeded": "refunded"}.get(at_stripe(stripe, order["refund"])["status"], at_stripe(stripe, order["refund"])["status"])
            found = status_of(rig, order, order["refund"]), sum(owed(rig, order).values())
            if found != (state, 1000 * (state == "failed")):
                yield "%s is %s at Stripe, and shows %s" % (order["customer"], state, found)

    def judge(when, patience):
        within(patience, lambda: not list(wrong()), 2)
        flags.extend(when + ": " + line for line in wrong())
        print(time.strftime("%X"), when, list(wrong()), flush=True)

    end("before")
    time.sleep(10)
    for round in range(2):
        os.killpg(rig.processes["node-0"].pid, signal.SIGSTOP)
        if not CONTROL:
            rig.kill("adapter")
            rig.run(rig.pg_programs / "psql", *rig.pg_where, "-q", "-f", rig.dir / "dump.sql")
            rig.sql("DELETE FROM fences")
            rig.start_again("adapter")
            until(lambda: listening(PORT + 10), "the adapter")
        round or end("away")
        rig.restore_node(moment, 1)
        judge("just after restore %d" % round, 3)
        if not round:
            end("after")
        judge("after restore %d" % round, 100)
        for order in orders:
            if (answer := rig.change(order, "/refunds", order["body"], "later")[1]).get("id") != order["refund"]:
                flags.append("the repeat of %s got %s" % (order["customer"], answer))
    time.sleep(3)
    ids = [each["metadata"]["larkspur_refund"] for each in stripe.refunds]
    return bool(flags) or len(ids) > len(set(ids)), "%d refunds, %d paid twice\n" % (len(set(ids)), len(ids) - len(set(ids))) + "\n".join(flags)


main(story)
