"""Half of 24 customers are erased, each with orders of every outcome. After a restore to before that, nothing else may differ.

--old-providers uses the simulators of OLD_LARKSPUR. --split and --raise erase during a split, and during the raise of the cluster's version.
--control erases nobody.
"""
import os, sys
from concurrent.futures import ThreadPoolExecutor
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "archive"))
import rig
from rig import *

NEW, RAISE = rig.LARKSPUR, "--raise" in sys.argv
KINDS = "plain", "free", "refunded", "shipped", "cancelled", "declined"
FIELDS = "status", "reason", "charge", "hold", "total", "amount_refunded", "shipments"
CUSTOMERS = ["c%d" % n for n in range(24)]
each = lambda work, items: list(ThreadPoolExecutor(12).map(work, items))


def story(c):
    def buy(who, kind, age):
        order = c.accepted(who, kind + age, payment_token="tok_decline" if kind == "declined" else "tok_123",
                           lines=[{"sku": "TEAPOT-1", "quantity": 1, "unit_price": 0 if kind == "free" else 1999}],
                           ship_to=dict(ADDRESS, line1="STREET-%s-%s-%s-END" % (who, kind, age)))
        path = c.path(who, order["id"])
        if kind == "cancelled":
            c.insist("POST", path + "/cancel")
        elif kind == "refunded":
            c.charged([order]), c.insist("POST", path + "/refunds", {"amount": 7}, "r")
        elif kind == "shipped":
            c.charged([order]), c.insist("POST", path + "/shipments", {"carrier": "DHL", "tracking_number": "1"}, "s")
        return dict(order, kind=kind, age=age)

    def batch(age):
        return each(lambda pair: buy(*pair, age), [(who, kind) for who in CUSTOMERS for kind in KINDS])

    def erase(who):
        return c.insist("POST", "/v1/customers/%s/erase" % who, node=int(who[1:]) % 3)[0]

    def compare(when, excused=()):
        found = []
        for order, was, (status, got) in zip(orders, before, each(c.read, orders)):
            who = order["customer"]
            differs = {name: (was.get(name), got.get(name)) for name in FIELDS if was.get(name) != got.get(name)}
            if who not in excused and order["age"] != "late" and (bool(got.get("ship_to")), got.get("lines")) != (who not in chosen, was["lines"]):
                differs["basket"] = got.get("ship_to"), got.get("lines")
            if differs:
                found.append((who, who in chosen, order["kind"], order["age"], differs if status == 200 else got))
        say(when, len(found), "of", len(orders), "differ", dict(collections.Counter((*row[1:4], *row[4]) for row in found)), found[:4])
        return found

    def spawn(name, *words, plain=c.spawn):
        old = "--old-providers" in sys.argv if isinstance(name, str) else RAISE and name not in c.processes
        rig.LARKSPUR = os.environ["OLD_LARKSPUR"] if old else NEW
        plain(name, *words)
        rig.LARKSPUR = os.environ["OLD_LARKSPUR"] if RAISE and isinstance(name, str) else NEW

    c.spawn = spawn
    c.options.update({"archive": c.archive, "archive-after": "1s", "backup": c.backup, "erase-within": "60s"})
    c.begin()
    orders = batch("archived")
    until(lambda: len(streets_in(c.archive)) == len(orders), 30)
    say(len(streets_in(c.archive)), "orders are archived")
    for node in range(3) if RAISE else ():
        c.stop(node), c.start(node), c.ready(node)
    c.operate("settings", "archive-after=1h")
    orders += batch("live")
    time.sleep(4)
    moment = now()
    orders += batch("late")
    c.operate("settings", "archive-after=1s")
    before = [body for _, body in each(c.read, orders)]
    say(dict(collections.Counter((body["status"], body["charge"]) for body in before)))

    chosen, answers, early = [] if CONTROL else CUSTOMERS[1::2], [], []
    words = ("settings", "cluster-version=5") if RAISE else ("shards", "split", "--to", "4") if "--split" in sys.argv else ("status",)
    pool = ThreadPoolExecutor(13)
    change = pool.submit(c.operate, *words)
    for who in chosen:
        if RAISE and not change.done():
            early.append(who)  # The manual does not cover these after a restore.
        answers.append(pool.submit(erase, who))
        time.sleep(0.5)
    say("The erasures get", [answer.result() for answer in answers], "Before the raise:", early, change.result()[1][-150:])
    wrong = compare("After the erasures")
    c.kill(), c.restore("--before", moment), say(c.recover()[-400:])
    wrong += compare("After the restore", early)
    say("Repeats get", each(erase, chosen))
    wrong += compare("After the repeats")
    return (wrong or {answer.result() for answer in answers} - {202}) and "%d reads differ, or an erasure failed" % len(wrong)


main(story, shards=2)
