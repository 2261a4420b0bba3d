#!/usr/bin/env python3
"""Judges a record of long_run.py: racing-changes/check.py, with its checks that trust the nodes' clocks replaced, and some more. Usage: judge.py FILE.pickle [ORDER]"""
from base import *
import bisect, check, pickle
TRUST_CLOCKS = {"list out of order", "refused order made", "erased unasked"}
NEED_THE_END = {"unsettled", "refunds differ", "left at payment", "left at stock", "left at shipping", "calls of an unknown order", "charged though pending", "charged though stuck", "charged though replaying"}


def judge(run):
    found, keys, placed, record, ignored = collections.defaultdict(list), collections.defaultdict(list), {}, run["record"], set(TRUST_CLOCKS)
    code, at = lambda e: e["answer"].get("code"), lambda e: round(e["t0"] - run["began"], 1)
    views, asks, lines = check.index(run)
    for e in record:
        if e["kind"] == "place":
            keys[e["key"]].append(e)
            if e["status"] == 202: placed.setdefault(e["answer"]["id"], e)
    began = {id: min(x["t0"] for x in keys[e["key"]]) for id, e in placed.items()}
    called = {l["contents"]["metadata"]["m"] for l in run["ledger"] if l["contents"].get("metadata")}
    for key, es in keys.items():
        good = [e for e in es if e["status"] == 202]
        for e in es:
            if code(e) == "key_expired" and e["t1"] - es[0]["t0"] < 60: found["young key expired, " + ("with" if good else "without") + " an order"].append((key, at(e)))
            if code(e) in ("backlog_full", "storage_full"):
                if any(g["t1"] < e["t0"] and e["t1"] - es[0]["t0"] < 60 for g in good): found["key with an order refused"].append((key, at(e)))
                if (good or e["body"]["metadata"]["m"] in called) and not any(x["t1"] > e["t0"] and x is not e for x in es): found["refused key has an order"].append((key, at(e)))
    for e in record:
        if e["kind"] == "whole" and e["customer"]:
            ids = [id for id in e["ids"] if id in placed]
            if any(placed[a]["t1"] < began[b] for a, b in zip(ids, ids[1:])): found["list not newest first"].append((e["customer"], at(e)))
    steps = []  # An order surely is in the backlog from its 202 until its first call that reaches a provider, unless it is cancelled.
    for id, e in placed.items():
        if e["answer"]["total"] and e["answer"]["status"] == "pending" and lines[id] and views[id][-1][1]["status"] == "confirmed":
            steps += [(e["t1"], 1), (max(e["t1"], min(l["t"] for l in lines[id] if l["executed"])), -1)]
    level = peak = 0
    for _, d in sorted(steps): level += d; peak = max(peak, level)
    print("backlog of at least", peak, "; codes", dict(collections.Counter(code(e) for e in record if code(e))))
    if not run["final"]:
        ignored |= NEED_THE_END
        run["final"] = {id: max((v for _, v in views[id]), key=lambda v: v["version"]) for id in placed}
    theirs = set(check.judge(run | {"record": [e for e in record if code(e) != "key_expired"]}).split(", ")) - ignored - {""}
    for what, cases in found.items(): print("##", what, len(cases), cases[:4])
    return ", ".join([*theirs, *found])


if __name__ == "__main__":
    run = pickle.load(open(sys.argv[1], "rb"))
    print([check.tell(run, id) for id in sys.argv[2:]] or judge(run))
