#!/usr/bin/env python3
"""Random changes and per-order provider faults, checked against the ledgers. Usage: mix.py restore|before|upgrade|kill|service SEED
`upgrade` needs OLD_LARKSPUR (0.4.0). --control leaves the event between the rounds out."""
from rig import *
import random
MODE, SEED = sys.argv[1], int(sys.argv[2])

def story(c):
    c.options["backup"] = c.backup
    if MODE == "service": c.options["service-nodes"] = "payment=3+4+5"
    if MODE == "upgrade": c.program = os.environ["OLD_LARKSPUR"]
    c.begin(); c.charged([c.accepted("first", "k")])
    faults, bad = collections.defaultdict(dict), []
    def rule(op, body):
        return faults[body.get("customer")].get("note" if "reason" in body else op)
    c.payment.rule = c.warehouse.rule = rule
    class O: pass
    def flag(o, text):
        if text not in o.flags: o.flags.append(text); bad.append(text)
    def make(i):
        o = O(); o.name = "c%d" % i; o.r = r = random.Random(SEED * 1000 + i)
        o.log, o.flags, o.open, o.done, o.last, o.n = [], [], [], [], None, 0
        o.kind = r.choice(["capture"] * 4 + ["undo", "undo", "cancel", "cancel", "plain", "plain", "free", "declined"])
        o.body = {"payment_token": "tok_0", "adjustments": [{"kind": "discount", "amount": -3998 if o.kind == "free" else -98}], "metadata": {"a": "b"}}
        f = faults[o.name]
        if o.kind == "capture": f["capture"] = 400
        if o.kind == "declined": o.body["payment_token"] = "tok_decline"
        if o.kind == "undo": o.body["ship_to"] = dict(ADDRESS, postal_code="00000")
        if o.kind == "cancel": f[r.choice(["authorize", "reserve", "book"])] = 400
        if o.kind in ("undo", "cancel"): f.update({op: 400 for op in ("void", "release") if r.random() < .6})
        o.order = c.accepted(o.name, "k", **o.body)
        return o
    def look(o):
        s, v = c.read(o.order)
        if s != 200:
            flag(o, "read %s" % s); return o.last
        if o.last:
            if v["version"] < o.last["version"]: flag(o, "version fell")
            if v["version"] == o.last["version"] and v != o.last: flag(o, "same version, other %s" % [k for k in {*v, *o.last} if v.get(k) != o.last.get(k)])
            if o.last["status"] in ("confirmed", "cancelled", "rejected") and v["status"] != o.last["status"]: flag(o, "final changed")
        o.last = v
        return v
    def send(o, a):
        s, b = c.act(a[0], o.order, a[1], a[2], seconds=0)
        o.log.append((time.time(), "%s %s %s -> %s %s" % (a[0], str(a[1])[:40], a[2], s, b.get("code") or b.get("charge"))))
        if s in (0, 503):
            if a not in o.open and a[0] != "replay": o.open.append(a)
        elif a in o.open: o.open.remove(a)
        if s == 202 and a not in [d[1] for d in o.done]: o.done.append((time.time(), a, b))
        if s == 500: flag(o, "500")
        return s
    def step(o):
        r, f, v = o.r, faults[o.name], look(o)
        o.n += 1; key = "k%d" % o.n
        if r.random() < .6:
            op = r.choice(["note", "note", "void", "authorize", "capture", "refund"])
            f[op] = r.choice([None, None, 400, 400 if op == "note" else 503]); o.log.append((time.time(), "fault %s" % f))
        if v["charge"] == "failed":
            a = r.choice([("replay", {"payment_token": "tok_%d" % o.n})] * 4 + [("replay", {"payment_token": "tok_decline%d" % o.n}), ("replay", None), ("dismiss", None)])
        elif v["status"] == "confirmed":
            a = r.choice([("refunds", {"amount": r.choice([100, 1500])}), ("refunds", {}), ("replay", None), ("shipments", {"carrier": "C" * r.choice([3, 64]), "tracking_number": "%02d" % o.n + "x" * 40})])
        elif v["status"] in ("rejected", "cancelled"): a = r.choice([("dismiss", None), ("replay", None)])
        else: a = r.choice([("cancel", None), ("replay", None)])
        send(o, (*a, key)); time.sleep(.3)
    def mark(text):
        say(text)
        for o in orders: o.log.append((time.time(), "== " + text))
    def roll(program):
        c.program = program
        for n in range(3):
            c.stop(n); c.start(n); c.ready(0, 1, 2); mark("node %d is %s" % (n, "new" if program == LARKSPUR else "old"))
            orders.extend(parallel(make, range(len(orders), len(orders) + 4))); parallel(step, orders, 60)
    orders = []
    for turn in range(3):
        if MODE == "before":
            parallel(step, orders, 60); time.sleep(4); moment = now(); time.sleep(1)
        orders += parallel(make, range(len(orders), len(orders) + 25)); time.sleep(3)
        for _ in range(2): parallel(step, orders, 60)
        if CONTROL: continue
        if MODE == "upgrade": roll(os.environ["OLD_LARKSPUR"] if turn == 1 else LARKSPUR); continue
        time.sleep(4); c.kill(); mark("killed")
        if MODE == "kill": c.start(0, 1, 2); c.ready(0, 1, 2); continue
        parallel(lambda n: c.restore(*(("--before", moment) if MODE == "before" else ()), nodes=[n]), range(c.founders)); c.recover(); mark("recovered")
    if MODE == "upgrade":
        parallel(look, orders); c.operate("settings", "cluster-version=5"); mark("raised"); parallel(step, orders, 60)
    faults.clear(); mark("healed")
    def settle(o):
        for a in list(o.open): send(o, a)
        o.n += 1; c.act("replay", o.order, None, "k%d" % o.n, seconds=0); v = look(o)
        o.settled = not o.open and v["status"] in ("confirmed", "rejected", "cancelled") and v["charge"] != "charging" and not v.get("pending_changes") and all(x["status"] != "pending" for x in v["refunds"])
        o.settled = o.settled or (not o.open and any("decline" in str(d[1]) for d in o.done))
        return o.settled
    until(lambda: time.sleep(2) or all(parallel(settle, orders, 40)), 80); time.sleep(5)
    for o in orders:
        v = look(o); e = c.effects(o.order); n = collections.Counter(e)
        seen = sorted((x for x in c.payment.seen + c.warehouse.seen if x["body"].get("order") == o.order["id"] and x["operation"] != "lookup"), key=lambda x: x["at"])
        real = [x for x in seen if "reason" not in x["body"]]
        cards = {x["key"]: x["body"].get("payment_token") for x in real if x["operation"] == "authorize"}
        if not o.settled: flag(o, "unsettled")
        if n["capture:captured"] != (v["charge"] == "charged"): flag(o, "charge differs")
        live = 0
        for x in e:
            live += (x == "authorize:authorized") - (x in ("void:voided", "capture:captured"))
            if live > 1: flag(o, "two holds")
        dismissed = any(h["outcome"] == "dismissed" for h in v["history"])
        if live and (v["hold"] == "none" or not dismissed): flag(o, "hold left")
        if v["status"] != "confirmed" and not dismissed and n["reserve:reserved"] != n["release:released"]: flag(o, "stock left")
        if n["refund:refunded"] != sum(x["status"] == "refunded" for x in v["refunds"]) or v["amount_refunded"] > v["total"]: flag(o, "refunds differ")
        tokens = [a[1]["payment_token"] for _, a, _ in o.done if a[0] == "replay" and a[1]]
        paid = [cards.get(x["body"]["of"]) for x in real if x["operation"] == "capture" and x["status"] == 200]
        if MODE not in ("before", "upgrade") and tokens and v["charge"] == "charged" and paid[-1] != tokens[-1]: flag(o, "wrong card")
        if v["charge"] == "failed" and not dismissed and not any("decline" in t for t in tokens): flag(o, "stays failed")
        for at, a, b in list(o.done):
            if a[0] == "cancel" and v["status"] != "cancelled": flag(o, "cancel lost")
            if a[0] == "shipments" and v["shipments"].count(a[1]) != 1: flag(o, "shipment lost or doubled")
            if a[0] == "refunds" and b["id"] not in [x["id"] for x in v["refunds"]]: flag(o, "refund lost")
            if a[0] == "dismiss":
                ops = [op for h in b["history"] if h["outcome"] == "dismissed" for op in {"payment": ("void", "capture", "authorize"), "stock": ("release",), "shipping": ("unbook",)}[h["step"]]]
                if any(x["at"] > at and x["operation"] in ops for x in real): flag(o, "dismissed call sent")
                if not dismissed: flag(o, "dismissal lost")
            if a[0] != "replay" and send(o, a) != 202: flag(o, "repeat of %s refused" % a[0])
        s, b = c.place(o.name, "k", **o.body)
        if s != 202 or b["id"] != o.order["id"]: flag(o, "repeat of order %s" % s)
        if o.flags:
            print("\n##", o.name, o.kind, o.flags, brief(v), [h["step"][:3] + ":" + h["outcome"] for h in v["history"]], e)
            for at, text in sorted(o.log + [(x["at"], "    %s %s %s" % ((x["key"] or x["operation"])[len(o.order["id"]):][:50], x["body"].get("payment_token", ""), x["status"])) for x in seen]): print("  %5.1f %s" % (at - BEGAN, text))
    say(len(orders), "orders;", collections.Counter(d[1][0] for o in orders for d in o.done))
    return bad and str(collections.Counter(bad))

main(story, shards=2, proxied=True, founders=6 if MODE == "service" else 3)
