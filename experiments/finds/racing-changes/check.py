#!/usr/bin/env python3
"""Judges a record of storm.py. Usage: check.py FILE.pickle [ORDER], which prints that order's story."""
import bisect, collections, datetime, pickle, re, sys, zlib
FINAL = ("confirmed", "rejected", "cancelled")
when = lambda text: datetime.datetime.fromisoformat(text).timestamp()
digest = lambda lines: ([(l["sku"], l["quantity"], l["unit_price"]) for l in lines], zlib.crc32(str([sorted(l["metadata"].items()) for l in lines if l.get("metadata")]).encode()))
dismissed = lambda v: {h["step"] for h in v["history"] if h["outcome"] == "dismissed"}


def settled(v):
    return (v["status"] in FINAL and not v.get("pending_changes") and all(r["status"] != "pending" for r in v["refunds"])
            and ("payment" in dismissed(v) or v["charge"] == "charged" or v["hold"] == "none"))


def index(run):
    views, asks, lines = (collections.defaultdict(list) for _ in range(3))
    for e in run["record"]:
        for v in e["answer"].get("orders", [e["answer"]] if "history" in e["answer"] else []): views[v["id"]].append((e, v))
        asks[e["order"] or e["customer"]].append(e)
    for l in run["ledger"]:
        l["t"] = when(l["executed_at"])
        lines[l["order"]].append(l)
    return views, asks, lines


def judge(run):
    views, asks, lines = index(run)
    found, keys, placed, owner, jobs = collections.defaultdict(dict), collections.defaultdict(list), {}, collections.defaultdict(list), {}
    def flag(what, id, more=""): found[what].setdefault(id, more)
    for e in run["record"]:
        if e["status"] in (400, 404, 500): flag("status %d to %s" % (e["status"], e["kind"]), e["order"], e["answer"])
        if e["kind"] == "place":
            keys[e["key"]].append(e)
            if e["status"] == 202 and placed.setdefault(e["answer"]["id"], e) is e: owner[e["customer"]].append(e["answer"]["id"])
        a = e["answer"]
        if "done" in a:
            if a["done"] + a["refused"] > a["matched"]: flag("job passes its match", a["id"], a)
            if e["kind"] == "get" and a["state"] == "running": flag("job never ends", a["id"], a)
            if e["key"] and jobs.setdefault(e["key"], a["id"]) != a["id"]: flag("two jobs of a key", a["id"])
    for key, es in keys.items():
        good = [e for e in es if e["status"] == 202]
        if len({(e["answer"]["id"], str(e["body"])) for e in good}) > 1 or sum(not e["replayed"] for e in good) > 1: flag("key used twice", good[0]["answer"]["id"])
        refused = [e for e in es if e["answer"].get("code") in ("storage_full", "backlog_full")]
        if good and refused:
            made = when(good[0]["answer"]["accepted_at"]) + .002
            if any(e["t0"] > good[0]["t1"] for e in refused) or not any(e["t0"] < made and e not in refused and not any(e["t1"] < r["t0"] < r["t1"] < made for r in refused) for e in es): flag("refused order made", good[0]["answer"]["id"])
        if any(e["status"] == 422 and (not good and len({str(x["body"]) for x in es}) == 1 or good and e["body"] == good[0]["body"]) for e in es): flag("repeat refused", key)
    for e in run["record"]:
        if e["kind"] == "whole":
            ids = set(e["ids"])
            if len(ids) != len(e["ids"]): flag("pages repeat", e["customer"])
            for id in owner[e["customer"]] if e["customer"] else placed:
                if placed[id]["t1"] < e["t0"] and id not in ids: flag("pages skip", id, (e["customer"], e["t0"] - run["began"]))
            times = [when(views[id][0][1]["accepted_at"]) for id in e["ids"]] if e["customer"] else []
            if times != sorted(times, reverse=True): flag("list out of order", e["customer"])
    marks = collections.defaultdict(set)
    for id, ls in lines.items():
        if id not in views and id.startswith("ord"): flag("calls of an unknown order", id)
        for l in ls:
            if "metadata" in l["contents"]: marks[str(l["contents"]["metadata"])].add(id)
    for ids in marks.values():
        if len(ids) > 1: flag("two orders of one basket", min(ids), ids)
    for id, last in run["final"].items():
        if "history" not in last: flag("unreadable", id, last); continue
        body, done = placed[id]["body"], sorted((l for l in lines[id] if l["executed"]), key=lambda l: l["t"])
        basket = digest(body["lines"])
        of = lambda op: [l for l in done if l["operation"] == op]
        def live(op, undo, t): return [l for l in of(op) if l["t"] <= t and not any(l["seq"] in u.get("undone", []) and u["t"] <= t for u in lines[id] if u["operation"] == undo)]
        holds = lambda t: [l for l in live("authorize", "void", t) if when(l["expires_at"]) > t]
        erasures = [e for e in asks[last["customer"]] if e["kind"] == "erase"]
        erased = min((e["t1"] for e in erasures if e["status"] == 202 and e["t0"] > placed[id]["t1"]), default=9e99)
        acked = [e for e in asks[id] if e["status"] == 202]
        seen, by_version, tops = sorted(views[id], key=lambda x: x[0]["t1"]), {}, [0]
        ends = [e["t1"] for e, _ in seen]
        for _, v in seen: tops.append(max(tops[-1], v["version"]))
        for e, v in seen:
            at = round(e["t0"] - run["began"], 2)
            if v["version"] < tops[bisect.bisect_left(ends, e["t0"])]: flag("version fell", id, (e["kind"], at))
            if v["version"] == e.get("after") and tops[bisect.bisect_left(ends, e["t1"] - 2)] > v["version"]: flag("wait misses a change", id, at)
            if "after" in e and e["t1"] - e["t0"] > 9.9 and tops[bisect.bisect_left(ends, e["t1"] - 4)] > e["after"]: flag("wait ends late", id, at)
            w = by_version.setdefault(v["version"], v)
            if w != v: flag("one version, two %s" % sorted(k for k in {*v, *w} if v.get(k) != w.get(k)), id, v["version"])
            if e["t0"] > erased and (v["ship_to"] or v.get("metadata")): flag("erased data shown", id, at)
            if not v["ship_to"] and not any(x["status"] != 409 and x["t0"] < e["t1"] and (x["status"] != 202 or x["t1"] > when(v["accepted_at"])) for x in erasures): flag("erased unasked", id, at)
            if v["lines"] != (basket if v["ship_to"] else (basket[0], digest([])[1])) or v["ship_to"] not in (None, body["ship_to"]) or v["total"] != 3998 + body["adjustments"][0]["amount"]: flag("other basket", id)
            if v["hold"] == "none" and any(h in holds(e["t1"]) for h in holds(e["t0"])): flag("hold denied", id, at)
            if v["hold"] == "held" and not any(l["t"] < e["t1"] for l in of("authorize")): flag("false hold", id, at)
            if v["hold"] == "held" and v["charge"] != "charged" and all(when(l["expires_at"]) < e["t0"] - 3 for l in of("authorize") if l["t"] < e["t1"]): flag("expired hold reads held", id, at)
            if v["charge"] in ("uncharged", "failed") and any(l["t"] < e["t0"] for l in of("capture")): flag("capture denied", id, at)
            if v["charge"] == "charged" and not any(l["t"] < e["t1"] for l in of("capture")): flag("false capture", id, at)
            if v["amount_refunded"] > sum(l["contents"]["amount"] for l in of("refund") if l["t"] < e["t1"]): flag("false refund", id, at)
            if sum(r["amount"] for r in v["refunds"] if r["status"] != "failed") > v["total"]: flag("refunds pass total", id)
            for a in acked:
                if a["t1"] < e["t0"] or a is e:
                    if (a["kind"] == "cancel" and v["status"] != "cancelled" or a["kind"] == "shipments" and v["shipments"].count(a["body"]) != 1
                            or a["kind"] == "refunds" and a["answer"]["id"] not in [r["id"] for r in v["refunds"]] or a["kind"] == "dismiss" and not dismissed(v)): flag(a["kind"] + " lost", id, at)
        ordered = [by_version[n] for n in sorted(by_version)]
        for a, b in zip(ordered, ordered[1:]):
            if a["status"] in FINAL and b["status"] != a["status"] or b["status"] == "pending" != a["status"] or b["replays"] < a["replays"] or a["charge"] == "charged" != b["charge"]: flag("went back", id)
            if ["payment", "stock", "shipping", "done"].index(b["step"]) < ["payment", "stock", "shipping", "done"].index(a["step"]): flag("step fell", id)
            if (a["step"], a["replays"]) == (b["step"], b["replays"]) and b["attempt"] < a["attempt"]: flag("attempt fell", id)
            if a["status"] == "stuck" and b["status"] not in ("stuck", "cancelled") and a["replays"] == b["replays"]: flag("unstuck by itself", id)
            if b["shipments"][:len(a["shipments"])] != a["shipments"] or any(r["status"] != "pending" and r not in b["refunds"] or r["id"] not in str(b["refunds"]) for r in a["refunds"]): flag("change went back", id)
        if not settled(last): flag("unsettled", id)
        for op in "capture", "book", "reserve":
            if len(of(op)) > 1: flag("twice: " + op, id)
        if len(of("authorize")) > 1 + last["replays"] or any(len(holds(l["t"])) > 1 for l in of("authorize")): flag("two holds", id)
        if any(l["contents"]["amount"] != last["total"] for l in of("authorize") + of("capture")): flag("wrong amount", id)
        for l in of("book"):
            if not live("reserve", "release", l["t"]) or last["total"] and not holds(l["t"]): flag("booked without cover", id)
        notes = [l["t"] for l in lines[id] if l["operation"] == "unbook" and l["contents"].get("reason") == "cancelled"]
        if notes and any(when(l["received_at"]) > max(min(notes), a["t1"] + 3) for l in of("book") for a in acked if a["kind"] == "cancel"): flag("booked after its cancellation's note", id)
        end = seen[-1][0]["t1"]
        left = {"payment": holds(end), "stock": live("reserve", "release", 9e99), "shipping": live("book", "unbook", 9e99)}
        if last["status"] == "confirmed":
            if not left["stock"] or not left["shipping"] or last["tracking_number"] != left["shipping"][0]["tracking_number"]: flag("confirmed without goods", id)
        else:
            if of("capture"): flag("charged though " + last["status"], id)
            for step in left:
                if left[step] and step not in dismissed(last): flag("left at " + step, id)
        for a in acked:
            if a["kind"] == "dismiss":
                ops = [op for s in dismissed(a["answer"]) for op in {"payment": ("void", "capture", "authorize"), "stock": ("release",), "shipping": ("unbook",)}[s]]
                if any(l["t"] > a["t1"] and l["operation"] in ops for l in done): flag("dismissed call made", id)
        for l in of("capture"):
            hold = [h for h in of("authorize") if h["key"] == l["contents"]["of"]][0]
            if last["payment_reference"] != hold.get("payment_reference"): flag("other reference", id)
            tries = [e for e in asks[id] if e["kind"] == "replay" and e["body"]]
            used = min((e["t1"] if e["status"] == 202 else 9e99 for e in tries if e["body"]["payment_token"] == hold["contents"].get("payment_token")), default=0)
            if any(e["status"] == 202 and min(x["t0"] for x in tries if x["key"] == e["key"]) > used for e in tries): flag("old card charged", id)
            if used and all(e["status"] == 409 for e in tries if e["body"]["payment_token"] == hold["contents"].get("payment_token")): flag("refused card charged", id)
        if sorted(l["contents"]["amount"] for l in of("refund")) != sorted(r["amount"] for r in last["refunds"] if r["status"] == "refunded"): flag("refunds differ", id)
        by_key = collections.defaultdict(list)
        for e in asks[id]:
            if e["key"]: by_key[e["key"]].append(e)
        for es in by_key.values():
            good, kind = [e for e in es if e["status"] == 202], es[0]["kind"]
            if good and any(e["status"] // 100 == 4 and e["t0"] > good[0]["t1"] for e in es): flag("repeat of %s refused" % kind, id, es[0]["key"])
            if kind == "refunds" and len({(e["answer"]["id"], e["answer"]["amount"]) for e in good}) > 1: flag("two refunds of a key", id)
            if kind in ("refunds", "shipments") and sum(not e["replayed"] for e in good) > 1: flag("two firsts of " + kind, id, es[0]["key"])
            if kind == "shipments" and all(e["status"] == 409 for e in es) and es[0]["body"] in last["shipments"]: flag("refused shipment made", id)
            if kind == "cancel" and last["status"] == "cancelled" and any(e["status"] == 409 for e in es): flag("cancelled though refused", id)
            for e in es:
                before = [v for x, v in seen if x["t1"] < e["t0"]]
                if e["status"] == 409 and kind == "shipments" and any(v["status"] == "confirmed" for v in before) and len(last["shipments"]) < 45: flag("shipment wrongly refused", id, e["answer"])
                if e["status"] == 409 and kind == "refunds" and any(v["charge"] == "charged" for v in before) and sum(r["amount"] for r in last["refunds"]) + e["body"].get("amount", 1) <= last["total"]: flag("refund wrongly refused", id, e["answer"])
        if len(last["refunds"]) > sum(es[0]["kind"] == "refunds" and any(e["status"] != 409 for e in es) for es in by_key.values()): flag("refused refund made", id)
    for letter in run["letters"]: flag("letter left", letter["order"], letter["error"])
    for text in run.get("remains", ()): flag("erased data in a file", text)
    for e in run.get("refusals", ()): flag("not erasable", e["customer"], e["answer"])
    if any(run.get("backlog", {}).get(k) for k in ("moving", "stuck", "finishing", "dead_letters")): flag("backlog left", None, run["backlog"])
    counts = collections.defaultdict(collections.Counter)
    for e in run["record"]: counts[e["kind"]][e["status"]] += 1
    print(len(run["final"]), "orders,", len(run["record"]), "requests", {k: dict(v) for k, v in counts.items()})
    print(dict(collections.Counter((v.get("status"), v.get("charge")) for v in run["final"].values())))
    for text, n in collections.Counter(re.sub(r"ord_\w+|\d+", "#", l)[:190] for log in run["logs"] for l in log.splitlines() if re.search("Exception|A rule of|SEVERE|ERROR", l)).most_common(12): print("  log:", n, text)
    for what, ids in found.items(): print("##", what, len(ids), list(ids.items())[:3])
    return ", ".join(found)


def tell(run, id):
    views, asks, lines = index(run)
    out, versions = [(e["t0"], "==== %s" % (e["what"],)) for e in run["record"] if e["kind"] == "fault"], set()
    for e, v in views[id]:
        text = "   v%s " % v["version"] + " ".join(str(v.get(k)) for k in "status step replays attempt next_attempt_at reason hold charge payment_reference amount_refunded".split()) + " address=%s %s %s" % (bool(v["ship_to"]), [p["kind"] for p in v.get("pending_changes", [])], [h["step"][:3] + ":" + h["outcome"] for h in v["history"][-3:]])
        if text not in versions: versions.add(text); out.append((e["t1"], text))
    out += [(e["t0"], "%s %s %s n%d -> %s %s +%.2f" % (e["kind"], str(e["body"])[:40], e["key"], e["node"], e["status"], e["answer"].get("code", ""), e["t1"] - e["t0"]))
            for e in asks[id] + asks[views[id][0][1]["customer"]] if e["kind"] not in ("read", "list", "whole", "place")]
    out += [(l["t"], "      %s %s %s %s" % ((l["key"] or id + " lookup")[len(id):][:40], l["result"], l["status"], l["contents"].get("payment_token", ""))) for l in lines[id]]
    out += [(x["at"], "      proxy %s %s" % ((x["key"] or "")[len(id):][:40], x["status"])) for x in run["refused"] if x["body"].get("order") == id]
    for t, text in sorted(out): print("%7.2f %s" % (t - run["began"], text))


if __name__ == "__main__":
    with open(sys.argv[1], "rb") as file: run = pickle.load(file)
    sys.exit(bool(tell(run, sys.argv[2]) if sys.argv[2:] else judge(run)))
