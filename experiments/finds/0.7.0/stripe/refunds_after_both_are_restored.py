#!/usr/bin/env python3
"""The nodes and the Stripe adapter's database are restored to one moment. After that moment, one order's only refund had failed at Stripe, and another
order's failed refund had been paid by a retry. The first must still be owed, and the second must not. With --control only the nodes are restored.
"""
from shop import *


def story(rig):
    stripe = start(rig)
    unpaid, retried = two_mugs_and_a_teapot(rig, "ada"), two_mugs_and_a_teapot(rig, "bo")
    first = refund(rig, stripe, retried, mugs(1), fails=True)
    moment = backed_up()
    rig.dump_adapter()
    failed = refund(rig, stripe, unpaid, mugs(1), fails=True)
    refund(rig, stripe, retried, {"amount": 1000, "retry_of": [first]})
    print("Before:", owed(rig, unpaid), owed(rig, retried))
    if not CONTROL:
        os.killpg(rig.processes["node-0"].pid, signal.SIGSTOP)
        rig.kill("adapter")
        rig.run(rig.pg_programs / "psql", *rig.pg_where, "-q", "-f", rig.dir / "dump.sql")
        rig.sql("DELETE FROM fences")
        rig.start_again("adapter")
        until(lambda: listening(PORT + 10), "the adapter")
    rig.restore_node(moment, 1)
    within(75, lambda: owed(rig, unpaid))
    print("After:", owed(rig, unpaid), owed(rig, retried))
    print("The first order's refunds:", rig.read(unpaid).get("refunds"), "The second's:", rig.read(retried).get("refunds"))
    lost = status_of(rig, unpaid, failed) is None
    print("A second retry gets", refund(rig, stripe, retried, {"amount": 1000, "retry_of": [first]}))
    twice = paid_back(stripe, retried) > 1000
    return lost or twice, f"the failed refund is {'gone' if lost else 'kept'}, and the retried debt of 1000 was paid with {paid_back(stripe, retried)}"


main(story)
