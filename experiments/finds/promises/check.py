#!/usr/bin/env python3
"""Judges a record of record.py. Each rule begins with the id of its promise in PROMISES.md.

Usage: check.py FOLDER [ORDER]. With an order it prints that order's story. It exits 1 if a rule is broken.
"""
import bisect, collections, datetime, functools, gzip, json, sys
from collections import Counter, defaultdict

FINAL, STEPS, NEVER = ("confirmed", "rejected", "cancelled"), ["payment", "stock", "shipping", "done"], 9e99
UNDO = {"authorize": "void", "reserve": "release", "book": "unbook"}
when = functools.cache(lambda text: datetime.datetime.fromisoformat(text).timestamp())
code = lambda e: e["answer"].get("code")
refused = lambda e: e["status"] // 100 == 4 or code(e) in ("backlog_full", "storage_full")
dismissed = lambda v: {h["step"] for h in v["history"] if h["outcome"] == "dismissed"}
total_of = lambda b: sum(l["quantity"] * l["unit_price"] for l in b["lines"]) + sum(a["amount"] for a in b.get("adjustments", []))


def load(folder):
    with gzip.open(f"{folder}/record.jsonl.gz", "rt") as file:
        return [json.loads(line) for line in file]


def views_in(e):
    answer = e.get("answer", {})
    return answer["orders"] if e["kind"] in ("list", "export") and e["status"] == 200 else [answer] if "history" in answer else []


def group(items, key):
    groups = defaultdict(list)
    for item in items:
        groups[key(item)].append(item)
    return groups


class Judge:
    def __init__(self, events):
        self.events = sorted(events, key=lambda e: e["t1"])
        self.of = group(self.events, lambda e: e["kind"])
        self.start, self.restores = self.of["start"][0], self.of["restore"]
        self.views = group(((e, v) for e in self.events for v in views_in(e)), lambda pair: pair[1]["id"])
        self.asks = group((e for e in self.events if "answer" in e), lambda e: e.get("order"))
        self.calls = group((e["line"] | {"t": e["t1"], "t0": e["t0"]} for e in self.of["call"]), lambda l: l["order"])
        self.erasures = group(self.of["erase"], lambda e: e["customer"])
        self.placed = {id: es[0] for id, es in group((e for e in self.of["place"] if e["status"] == 202), lambda e: e["answer"]["id"]).items()}
        self.returned = {e["refund"]: e["t0"] for e in self.of["returned"]}
        self.cases, self.broken, self.excused = Counter(), defaultdict(dict), defaultdict(set)
        self.lost = {id: t for id in self.views if (t := self.lost_at(id))}
        for id in list(self.views):
            self.order(id)
        self.keys(), self.lists(), self.whole()

    def rule(self, name, holds, subject, detail=None):
        self.cases[name] += 1
        if not holds:
            self.broken[name].setdefault(subject, f"{detail['kind']} at {detail['t0'] - self.start['t0']:.2f}" if isinstance(detail, dict) and "t0" in detail else detail)

    def rolled_back(self, since, until):
        """Whether a restore before `until` may lack what was done at `since`."""
        return any(r["kept"] - .01 < since < r["dead"] + 1 and r["t0"] < until for r in self.restores)

    def restored_between(self, a, b):
        return any(a < r["dead"] + 1 and r["t0"] < b for r in self.restores)

    def lost_at(self, id):
        """When a restore lost this order, if the manual allows that: it is from after the backup, and no provider had heard of it."""
        first, v = self.views[id][0]
        for r in self.restores:
            covered = first["t1"] < r["kept"] or r["whole"] and id in self.placed
            back = min((s["dead"] for s in self.restores if s["t0"] > r["t0"] and r["kept"] < s["kept"] + 2 and s["kept"] < r["t1"]), default=NEVER)  # A later --before can return to the dropped span.
            if first["t0"] < r["dead"] and not covered and not any(l.get("position") for l in self.calls[id] if l["t"] < r["dead"]) and not any(r["dead"] < e["t0"] and e["t1"] < back for e, _ in self.views[id]):
                self.excused["an order from after the backup, unheard of, is lost"].add(id)
                return r["t0"]

    def order(self, id):
        rule, seen, calls, asks = self.rule, self.views[id], self.calls[id], self.asks[id]
        done = group((l for l in calls if l["executed"]), lambda l: l["operation"])
        undone = {(l["operation"], seq): l["t"] for l in reversed(calls) for seq in l.get("undone", [])}
        made = lambda op, t: [l for l in done[op] if l["t"] <= t]
        live = lambda op, t: [l for l in made(op, t) if undone.get((UNDO[op], l["seq"]), NEVER * 2) > t and (op != "authorize" or when(l["expires_at"]) > t)]
        said = lambda result, t: any(l["result"] == result and l["t"] <= t for l in calls)
        placed, newest = self.placed.get(id), max((v for _, v in seen), key=lambda v: v["version"])
        body, total, erasures = placed and placed["body"], total_of(placed["body"]) if placed else newest["total"], self.erasures[newest["customer"]]
        erased = min((x["t1"] for x in erasures if x["status"] == 202 and x["t0"] > seen[0][0]["t1"]), default=NEVER)
        changes = [e for e in asks if e["kind"] != "read"]
        answered = [e for e in changes if e["status"] == 202]
        tried = lambda kind, jobs, t: any(e["kind"] == kind and not refused(e) and e["t0"] < t for e in changes) or any(jobs in e["path"] and when(newest["accepted_at"]) - 16 < e["t0"] < t for e in self.of["job"])
        bare = lambda t: any(r["kept"] < seen[0][0]["t1"] and when(newest["accepted_at"]) < r["dead"] < t and not (r["whole"] and placed and placed["t0"] < r["dead"]) for r in self.restores)

        for e in asks:
            rule("M1 no answer denies an order", e["status"] != 404 and code(e) != "order_unknown" or e["t1"] > self.lost.get(id, NEVER), id, e)
        ends, tops, by_version = [e["t1"] for e, _ in seen], [0], {}
        for e, v in seen:
            tops.append(max(tops[-1], v["version"]))
        for e, v in seen:
            t0, t1 = e["t0"], e["t1"]
            rule("S2 the version never falls", v["version"] >= tops[bisect.bisect_left(ends, t0)], id, e)
            same = by_version.setdefault(v["version"], (e, v))[1]
            rule("S6 one version has one content", same == v, id, (v["version"], [k for k in v | same if v.get(k) != same.get(k)]))
            rule("S1 an answer has only the customer's orders", v["customer"] == e.get("customer", v["customer"]) and e.get("order", id) == id, id, e)
            if body:
                rule("M1 an order keeps its basket and total", v["total"] == total and v["ship_to"] in (None, body["ship_to"]) and (v["lines"] == body["lines"] or not v["lines"] and bare(t1)), id, e)
            if t0 > erased:
                rule("E2 no answer shows erased data", not v["ship_to"] and not v.get("metadata"), id, e)
            if not v["ship_to"] and v["lines"]:
                rule("E2 nothing is erased unasked", any(not refused(x) and x["t0"] < t1 and (x["status"] != 202 or x["t1"] > when(v["accepted_at"])) for x in erasures), id, e)
            if v["hold"] == "none":
                rule("S3 no hold is denied", not any(h in live("authorize", t1) for h in live("authorize", t0)), id, e)
            if v["hold"] == "held":
                rule("S3 a shown hold was made", made("authorize", t1), id, e)
            rule("S3 a shown charge was made", v["charge"] != "charged" or made("capture", t1), id, e)
            rule("S3 no capture is denied", v["charge"] in ("charged", "charging") or not made("capture", t0), id, e)
            rule("S3 references are the provider's", v["payment_reference"] in [None] + [l.get("payment_reference") for l in calls], id, e)
            if v["status"] == "confirmed":
                rule("S3 a confirmed order was booked", any(l["tracking_number"] == v["tracking_number"] for l in made("book", t1)), id, e)
            if v["status"] == "rejected":
                rule("M9 only a provider's word rejects", said(v["reason"].replace("payment_", ""), t1), id, e)
            if v["status"] == "cancelled":
                rule("C1 nothing is cancelled unasked", tried("cancel", "cancellations" if "stuck" in str(v["history"]) or self.restores else "?", t1) or bare(t1) or id in self.lost, id, e)
            if v["status"] == "stuck":
                rule("S5 a stuck order is uncharged, and says why", v["charge"] == "uncharged" and not made("capture", t0) and v["reason"], id, e)
            if v["status"] == "pending" and v["attempt"] > 1:
                rule("S4 a retried order says why", v["reason"], id, e)
            if v["refunds"]:
                rule("C5 shown refunds add up, within the total", sum(r["amount"] for r in v["refunds"] if r["status"] != "failed") <= total
                     and v["amount_refunded"] == sum(r["amount"] for r in v["refunds"] if r["status"] == "refunded"), id, e)
                rule("C6 a shown refund was paid", {r["id"] for r in v["refunds"] if r["status"] == "refunded"} <= {l["contents"]["refund"] for l in made("refund", t1)}, id, e)
            for a in answered:
                if a["t1"] < t0 or a is e:
                    if a["kind"] == "cancel":
                        rule("C2 an answered cancellation stands", v["status"] == "cancelled", id, e)
                    elif a["kind"] == "shipments":
                        rule("C7 an answered shipment shows once", v["shipments"].count(a["body"]) == 1, id, e)
                    elif a["kind"] == "refunds":
                        rule("C6 an answered refund shows", any((r["id"], r["amount"]) == (a["answer"]["id"], a["answer"]["amount"]) for r in v["refunds"]), id, e)
                    elif a["kind"] == "dismiss":
                        rule("C10 an answered dismissal stands", dismissed(v) and dismissed(a["answer"]) <= dismissed(v), id, e)

        ordered = [by_version[n] for n in sorted(by_version)]
        for (ea, a), (eb, b) in zip(ordered, ordered[1:]):
            rule("S2 a final status never changes", a["status"] not in FINAL or (a["status"], a["tracking_number"]) == (b["status"], b["tracking_number"]) and (a["charge"] != "charged" or b["charge"] == "charged"), id, eb)
            rule("S3 an order keeps its time", a["accepted_at"] == b["accepted_at"], id, (a["accepted_at"], b["accepted_at"]))
            forward = (not b["status"] == "pending" != a["status"] and b["replays"] >= a["replays"] and STEPS.index(b["step"]) >= STEPS.index(a["step"])
                       and (b["attempt"] >= a["attempt"] or (a["step"], a["replays"]) != (b["step"], b["replays"]))
                       and (a["status"] != "stuck" or b["status"] in ("stuck", "cancelled") or b["replays"] > a["replays"] and tried("replay", "replays", eb["t1"]) or self.restored_between(ea["t0"], eb["t1"])))
            if not forward and self.rolled_back(ea["t1"], eb["t1"]):
                self.excused["K20: status, step, attempt or replays fall in a restore"].add(id)
            else:
                rule("S2 status only moves forward", forward, id, eb)
            later = {r["id"]: r["status"] for r in b["refunds"]}
            for r in a["refunds"]:
                rule("C6 a refund's outcome stands", r["status"] in ("pending", later.get(r["id"])) or later.get(r["id"]) == "failed" and r["id"] in self.returned, id, eb)

        rule("M2 one capture", len(done["capture"]) <= 1, id)
        for op in UNDO:
            rule("M2 one live hold, reservation and booking", all(len(live(op, l["t"])) <= 1 for l in done[op]), id, op)
        rule("M2 a second hold needs a replay", len(done["authorize"]) <= 1 + max(v["replays"] for _, v in seen) or not self.of["settled"], id)
        rule("M2 one reservation and booking in all", len(done["reserve"]) <= 1 and len(done["book"]) <= 1, id)
        for l in done["authorize"] + done["capture"]:
            rule("M7 payment is asked for the total", l["contents"]["amount"] == total > 0, id)
        for l in done["reserve"] + done["book"]:
            in_flight = l["operation"] == "reserve" and newest["status"] == "cancelled" and any(when(h["expires_at"]) > l["t"] for h in made("authorize", l["t"]))  # A cancellation voids at once.
            rule("M7 goods move only under a hold and a reservation", (not total or live("authorize", l["t"]) or in_flight) and live("reserve", l["t"]), id, l["key"])
            if body:
                rule("M7 the warehouse gets what was ordered", l["contents"]["lines"] == [{k: x[k] for k in ("sku", "quantity")} for x in body["lines"]] and l["contents"].get("ship_to", body["ship_to"]) == body["ship_to"], id)
        cards = group((e for e in changes if e["kind"] == "replay" and e["body"]), lambda e: e["body"]["payment_token"])
        for l in done["capture"]:
            rule("C2 only a booked and confirmed order is charged", live("book", l["t"]) and all(v["status"] not in ("cancelled", "rejected") for _, v in seen), id)
            card = next((h["contents"]["payment_token"] for h in done["authorize"] if h["key"] == l["contents"]["of"]), None)
            given = max((e["t1"] if e["status"] == 202 else NEVER for e in cards.get(card, []) if not refused(e) and not e["replayed"]), default=0)
            replaced = [e for other, es in cards.items() if other != card for e in es if e["status"] == 202 and min(x["t0"] for x in es) > given]
            if replaced and all(self.rolled_back(e["t1"], l["t"]) for e in replaced):
                self.excused["K112: a restore loses a replay's new card"].add(id)
            elif cards:
                rule("M12 the latest card is charged", not replaced and (card not in cards or given), id)
        paid = Counter(l["contents"]["refund"] for l in done["refund"])
        if paid:
            rule("C4 a refund is paid once, within the total", max(paid.values()) == 1 and sum(l["contents"]["amount"] for l in done["refund"] if l["contents"]["refund"] not in self.returned) <= total, id)
        for a in answered:
            if a["kind"] == "dismiss":
                ops = [op for s in dismissed(a["answer"]) for op in {"payment": ("void", "capture", "authorize"), "stock": ("release",), "shipping": ("unbook",)}[s]]
                rule("C10 a dismissed call is not made", not any(l["t"] > a["t1"] for op in ops for l in done[op]), id, a)
        for e in changes:
            before = lambda test: any(x["t1"] < e["t0"] and test(v) for x, v in seen)
            untrue = {"not_cancellable": lambda: newest["status"] == "cancelled", "not_confirmed": lambda: before(lambda v: v["status"] == "confirmed"),
                      "not_charged": lambda: before(lambda v: v["charge"] == "charged"),
                      "refund_too_large": lambda: self.of["settled"] and not self.rolled_back(e["t1"], NEVER) and sum(r["amount"] for r in newest["refunds"]) + e["body"].get("amount", 1) <= total}.get(code(e))
            if untrue:
                rule("H5 a refusal's reason is true", not untrue(), id, e)

        if not self.of["settled"]:
            return
        if id in self.lost and not any(e.get("last") for e, _ in seen):
            return rule("R5 a lost order has no effect", not any(done.values()), id)
        last = [e for e in asks if e.get("last") and e["status"] == 200]
        rule("M1 every order can be read at the end", last, id)
        if not last:
            return
        v, end = last[-1]["answer"], self.of["settled"][0]["t0"]
        rule("M10 every order settles", v["status"] in FINAL and not v.get("pending_changes") and all(r["status"] != "pending" for r in v["refunds"]), id)
        if v["status"] == "confirmed":
            rule("M6 a confirmed order has it all", live("reserve", NEVER) and live("book", NEVER) and (not total or v["charge"] == "charged" or "payment" in dismissed(v)), id)
        elif v["status"] in FINAL:
            rule("M6 any other keeps nothing", not any(live(op, end) and step not in dismissed(v) for op, step in zip(UNDO, STEPS)), id)
        if v["refunds"] or paid:
            rule("C6 refunds end as the ledger has them", {(l["contents"]["refund"], l["contents"]["amount"]) for l in done["refund"] if l["contents"]["refund"] not in self.returned}
                 == {(r["id"], r["amount"]) for r in v["refunds"] if r["status"] == "refunded"}, id)
        if changes:
            open_ = [e for e in changes if not refused(e)]
            rule("H5 a refused change is not made", len(v["refunds"]) <= len({e["key"] for e in open_ if e["kind"] == "refunds"}) and all(any(e["body"] == s for e in open_) for s in v["shipments"]), id)

    def keys(self):
        rule = self.rule
        for key, es in group((e for e in self.events if e.get("key") and e["kind"] != "job"), lambda e: e["key"]).items():
            kind, good = es[0]["kind"], [e for e in es if e["status"] == 202]
            subject = es[0].get("order") or good and good[0]["answer"]["id"] or key
            for e in es:
                if "late" in e and all(refused(x) for x in es if x is not e and x["t1"] > e["late"] and "late" not in x) and not any(x["t1"] < e["t1"] for x in good):
                    if e["status"] == 202 and e["token"] is None and self.restored_between(e["late"], e["t1"]):
                        self.excused["K70: a restore forgets the refusal of a try without a token"].add(subject)
                    else:
                        rule("M5 a late try after a refusal does nothing", e["status"] != 202, subject, e)
            if kind in ("place", "refunds", "shipments") and good:
                gone = lambda a, t: self.lost.get(a["answer"]["id"], NEVER) < t
                for a, b in zip(good, good[1:]):
                    rule("M3 one key makes one order or refund", a["answer"]["id"] == b["answer"]["id"] and a["body"] == b["body"] or gone(a, b["t1"]), subject, b)
                for e in es:
                    if e["t0"] > good[0]["t1"] and not gone(good[0], e["t1"]):
                        rule("O2 a repeat is known and never refused", code(e) in ("key_reused", "unavailable", "overloaded") or not e["status"] if e["body"] != good[0]["body"]
                             else not refused(e) and (e["status"] != 202 or e["replayed"]), subject, e)
        baskets = group(self.of["place"], lambda e: e["body"]["metadata"]["n"])
        for n, lines in group((l for ls in self.calls.values() for l in ls if l["executed"] and "metadata" in l["contents"]), lambda l: l["contents"]["metadata"]["n"]).items():
            ids = sorted({l["order"] for l in lines})
            rule("M3 one basket has effects under one order", len(ids) == 1, ids[0], ids)
            tries = [e for e in baskets[n] if e["body"]["currency"] == "USD" or not refused(e)]
            last_refusal = max((e["t0"] for e in tries if code(e) == "backlog_full"), default=0)
            rule("M5 a refused order has no effect", any(not refused(e) and e["t1"] > last_refusal for e in tries), ids[0])

    def lists(self):
        owned = group(self.views, lambda id: self.views[id][0][1]["customer"])
        for w in self.of["walk"]:
            ids, times, name = {id for _, id, _ in w["ids"]}, [when(t) for *_, t in w["ids"]], "E1 an export" if "span" in w else "S1 a list"
            self.rule(name + " repeats nothing", len(ids) == len(w["ids"]), w.get("customer"), w)
            if "span" in w:
                self.rule("E1 an export keeps to its span", all(w["span"][0] <= t < w["span"][1] for t in times), None, w)
            else:
                self.rule("S1 a list is newest first", times == sorted(times, reverse=True), w["customer"], w)
            for id in self.views if "span" in w else owned[w["customer"]]:
                first, v = self.views[id][0]
                if first["t1"] < w["t0"] and w["t1"] < self.lost.get(id, NEVER) and ("span" not in w or w["span"][0] <= when(v["accepted_at"]) < w["span"][1]):
                    self.rule(name + " skips nothing", id in ids, id, w)

    def whole(self):
        rule = self.rule
        for e in self.events:
            if "answer" in e:
                rule("H5 no sound request gets 400, 401 or 500", e["status"] not in (400, 401, 403, 500) and code(e) != "key_expired", e.get("order") or e["path"], e["answer"])
        rule("N3 the cluster comes back from each fault", not self.of["stalled"], None, [e["what"] for e in self.of["stalled"]])
        for r in self.restores:
            for e in self.events:
                if e["kind"] in ("read", "place", "list") and r["dead"] < e["t0"] and e["t1"] < r.get("recovering", 0):
                    rule("R4 a restored shard is closed until recover", e["status"] in (0, 503), e.get("order"), e)
        for s in self.of["settled"]:
            rule("M10 the backlog ends at zero", all(s["backlog"].get(k) == 0 for k in ("moving", "stuck", "finishing", "dead_letters")), None, s["backlog"])
            readable = len({e["order"] for e in self.of["read"] if e.get("last") and e["status"] == 200})
            rule("L4 the count of orders is true", s["backlog"].get("accepted") == readable, None, (s["backlog"].get("accepted"), readable))
            sold = Counter()
            for id, calls in self.calls.items():
                if any(l["executed"] for l in calls):
                    rule("R5 every effect has its order", id in self.views, id)
                released = {seq for l in calls if l["operation"] == "release" for seq in l.get("undone", [])}
                for l in calls:
                    if l["executed"] and l["operation"] == "reserve" and l["seq"] not in released:
                        sold.update({x["sku"]: x["quantity"] for x in l["contents"]["lines"]})
            for sku, free in s["free"].items():
                rule("M9 stock is neither oversold nor leaked", free >= 0 and free + sold[sku] == s["units"], sku, (free, sold[sku]))
        for o in self.of["outage"]:
            accepted = sorted(when(seen[0][1]["accepted_at"]) for seen in self.views.values())
            rule("O1 the backlog never passes its limit", bisect.bisect(accepted, o["t1"]) <= o["limit"], None, bisect.bisect(accepted, o["t1"]))
            refusals = [e for e in self.of["place"] if code(e) == "backlog_full" and e["t1"] < o["t1"]]
            rule("O1 orders past the limit are refused explicitly", refusals, None)
            for e in refusals:
                enough = bisect.bisect(accepted, e["t1"]) >= .9 * o["limit"]
                if not enough and any(f["t0"] < e["t1"] and e["t0"] < f["t1"] + 2 for f in self.of["fault"]):
                    self.excused["a shard that is down keeps its allowance"].add(e["key"])
                else:
                    rule("O1 no refusal below 90% of the limit", enough, e["key"], bisect.bisect(accepted, e["t1"]))
            for id, seen in self.views.items():
                for e, v in seen:
                    if when(v["accepted_at"]) + 20 < e["t0"] and e["t1"] < o["t1"]:
                        rule("S4 in an outage an order shows its reason and attempt", (v["status"], v["reason"]) == ("pending", "payment_unavailable") and v["attempt"] > 1, id, e)

    def report(self):
        assert not self.of["harness"], self.of["harness"][:3]
        asked = [e for e in self.events if "answer" in e]
        print(f"{len(self.views)} orders, {len(asked)} requests, {len(self.of['call'])} ledger lines, {sum(self.cases.values())} cases of {len(self.cases)} rules")
        print("  answered:", dict(Counter(e["kind"] for e in asked if e["status"] // 100 == 2)))
        print("  faults:", dict(Counter(e["what"] for e in self.of["fault"])), "providers:", dict(Counter(e["what"] for e in self.of["provider"])))
        for what, ids in self.excused.items():
            print(f"  known or documented: {what}: {len(ids)}")
        for name, cases in self.broken.items():
            print(f"  BROKEN {name}: {len(cases)}", str(list(cases.items())[:3])[:900])
        return bool(self.broken)

    def tell(self, id):
        rows, shown = [(e["t0"], f"==== {e['kind']} {e['what']} {e.get('node', e.get('provider', ''))} {e.get('rules', [])[:1]} for {e['t1'] - e['t0']:.1f}"
                        + (f", kept {e['kept'] - self.start['t0']:.2f}" if "kept" in e else "")) for kind in ("fault", "provider", "restore") for e in self.of[kind]], []
        for e, v in self.views[id]:
            if v not in shown:
                shown.append(v)
                rows.append((e["t1"], "   " + " ".join(str(v[k]) for k in "version status step replays attempt reason hold charge payment_reference total".split())
                             + f" lines={len(v['lines'])} address={bool(v['ship_to'])} shipments={len(v['shipments'])} {[(r['amount'], r['status']) for r in v['refunds']]}"
                             + f" {[p['kind'] for p in v.get('pending_changes', [])]} {' '.join(h['step'][:2] + ':' + h['outcome'] for h in v['history'])}"))
        customer = shown and shown[0]["customer"] or None
        rows += [(e["t0"], f"{e['kind']} {str(e['body'])[:36]} {e['key']} token={e['token']} {'late ' * ('late' in e)}n{e['node']} -> {e['status']} {code(e) or ''} {'again ' * e['replayed']}+{e['t1'] - e['t0']:.2f}")
                 for e in self.asks[id] + self.erasures[customer] + [e for e in self.of["place"] if id in self.placed and e["key"] == self.placed[id]["key"]] if e["kind"] != "read" or e["status"] == 404 or code(e) == "order_unknown" or e.get("last")]
        rows += [(l["t"], f"      {(l['key'] or id + '-lookup ' + l['contents'].get('close', '')[len(id):])[len(id) + 1:][:70]} {l['result']} {l['status']} {l['contents'].get('payment_token', '')}"
                  + (f" until {when(l['expires_at']) - self.start['t0']:.1f}" if "expires_at" in l else "")) for l in self.calls[id]]
        mine = [t for t, text in rows if text.startswith("  ")]
        for t, text in sorted(rows):
            if "====" not in text or min(mine) - 20 < t < max(mine):
                print(f"{t - self.start['t0']:8.3f} {text}")


if __name__ == "__main__":
    judge = Judge(load(sys.argv[1]))
    for id in sys.argv[2:]:
        print(id), judge.tell(id)
    sys.exit(not sys.argv[2:] and judge.report())
