#!/usr/bin/env python3
"""Plants one error at a time in a record, and exits 1 unless check.py names each by the right rule.

Usage: plant.py FOLDER. An error goes into the story of one customer, which must pass before it is planted.
"""
import copy, sys
from check import Judge, group, load

call = lambda op: lambda e: e["kind"] == "call" and e["line"]["operation"] == op and e["line"]["executed"]
got = lambda kind, status=202: lambda e: e["kind"] == kind and e["status"] == status
last = lambda test=bool: lambda e: e.get("last") and e["status"] == 200 and test(e["answer"])
charged, show = last(lambda v: v["charge"] == "charged"), lambda **fields: lambda es, e: e["answer"].update(fields, version=e["answer"]["version"] + 1)
twice, drop = lambda es, e: es.append(e | {"line": e["line"] | {"seq": -1}}), list.remove
refuse = lambda status, code: lambda es, e: e.update(status=status, answer={"code": code})
later = lambda e, **fields: e | {"t0": e["t1"] + .001, "t1": e["t1"] + .002} | fields
ERRORS = [  # what is planted, in which event, how, and the rule that must break
    ("an order reads 404", last(), refuse(404, "not_found"), "M1 no answer denies"),
    ("a basket changes", last(), show(total=1), "M1 an order keeps"),
    ("a second capture", call("capture"), twice, "M2 one capture"),
    ("a second hold", call("authorize"), twice, "M2 one live"),
    ("a second reservation", call("reserve"), twice, "M2 one reservation"),
    ("a second booking", call("book"), twice, "M2 one reservation"),
    ("a resend makes another order", got("place"), lambda es, e: es.append(later(e, answer=e["answer"] | {"id": "ord_other"})), "M3 one key"),
    ("a resend is refused", got("place"), lambda es, e: es.append(later(e, status=503, answer={"code": "backlog_full"})), "O2"),
    ("a late try is accepted", lambda e: "late" in e and e["status"] == 409 and e["kind"] == "refunds", lambda es, e: e.update(status=202, answer={"id": "ref_other", "amount": 1}), "M5 a late try"),
    ("a reservation is never released", call("release"), drop, "M6 any other"),
    ("a capture of another amount", call("capture"), lambda es, e: e["line"]["contents"].update(amount=1), "M7 payment"),
    ("a booking without a reservation", call("reserve"), drop, "M7 goods"),
    ("an order never settles", last(), show(status="stuck"), "M10 every order"),
    ("a cancelled order is charged", got("cancel", 409), lambda es, e: e.update(status=202, answer={}), "C2 an answered"),
    ("a refund is paid twice", call("refund"), twice, "C4"),
    ("a refund is never paid", call("refund"), drop, "C6 a shown refund"),
    ("a refund is lost", last(lambda v: v["refunds"]), show(refunds=[], amount_refunded=0), "C6 an answered"),
    ("a shipment is lost", last(lambda v: v["shipments"]), show(shipments=[]), "C7"),
    ("a list skips an order", lambda e: e["kind"] == "walk" and e["ids"], lambda es, e: e["ids"].pop(), "S1 a list skips"),
    ("a version falls", last(), lambda es, e: e["answer"].update(version=1), "S2 the version"),
    ("a final status changes", charged, show(status="pending"), "S2 a final"),
    ("a charge is denied", charged, show(charge="uncharged"), "S3 no capture"),
    ("a hold is denied", charged, show(hold="none"), "S3 no hold"),
    ("a charge is made up", call("capture"), drop, "S3 a shown charge"),
    ("an erased address returns", last(lambda v: not v["ship_to"]), show(ship_to={"name": "Ada"}), "E2 no answer"),
]


def plant(events):
    customer_of = lambda e: e["line"]["contents"].get("customer") if "line" in e else e.get("customer")
    stories, shared, missed = group(events, customer_of), [e for e in events if e["kind"] in ("start", "restore", "job", "settled")], []
    broken = lambda story: [name for name in Judge(shared + story).broken if not name.startswith(("L4", "M9 stock", "M10 the backlog"))]  # Those are sums over all customers.
    for what, target, spoil, rule in ERRORS:
        def caught(story):
            story = copy.deepcopy(story)
            spoil(story, [e for e in story if target(e)][-1])
            return any(name.startswith(rule) for name in broken(story))
        # Not every change is an error in every story: a lost reservation is none without a booking.
        fitting = [story for customer, story in stories.items() if customer and len(story) < 300 and any(map(target, story))][:12]
        if not any(not broken(story) and caught(story) for story in fitting):
            missed.append(what + ("" if fitting else " (the record has no place for it)"))
    print(f"The checker caught {len(ERRORS) - len(missed)} of {len(ERRORS)} planted errors.", *missed)
    return bool(missed)


if __name__ == "__main__":
    sys.exit(plant(load(sys.argv[1])))
