"""Shoppers give cards from a small set, before and after a restore that loses some of them. Usage: card_walk.py SEED ORDERS

With --control the backup has every card.
"""
import collections, random
from concurrent.futures import ThreadPoolExecutor
from till import *

SEED, ORDERS, TRIES = int(sys.argv[1]), int(sys.argv[2]), 5
BAD = ["tok_decline_a", "tok_decline_b", "tok_challenge_fail_c"]


def story(c):
    c.options["backup"] = c.folder("backup")
    c.begin()
    pool, flags, answers = ThreadPoolExecutor(12), collections.defaultdict(list), collections.Counter()
    orders = list(pool.map(lambda number: dict(c.place("shopper-%d" % number, payment_token="tok_decline_first", payment={"interactive": True, "timeout": "30m", "tries": TRIES}),
                                               dice=random.Random(SEED * 10000 + number), log=[], sent=[]), range(ORDERS)))
    tries = lambda order: len({line["key"] for line in c.ledger("payment", order) if line["operation"] == "authorize"})
    flag = lambda what, order: flags[what].append(list(order["log"]))

    def rest(order):
        def still():
            view = c.read(order)
            wait = wait_of(view, "payment")
            if wait.get("state") == "open" and wait["needs"] == "action":
                c.insist("POST", c.path(order, "/waits/payment/wake"))
                return None
            return (wait.get("state") == "open" or view["status"] in ("rejected", "cancelled") or view["charge"] == "charged") and view
        return until(still, 60, "an order to rest after %s" % order["log"], .3)

    def send(order, card, key):
        status, answer = c.insist("POST", c.path(order, "/waits/payment/pass"), {"payment_token": card}, key)
        answers[answer.get("code", status)] += 1
        return status

    def give(order, count, good=0):
        for _ in range(count):
            view = rest(order)
            if wait_of(view, "payment").get("state") != "open":
                return
            card, key, before = "tok_good" if order["dice"].random() < good else order["dice"].choice(BAD), uuid7(), tries(order)
            if wait_of(view, "payment")["tries_left"] != TRIES - before:
                flag("tries_left is wrong", order)
            status = send(order, card, key)
            order["log"].append("%s: %d" % (card, status))
            order["sent"].append((card, key))
            rest(order)
            if (status, tries(order)) != (202, before + 1):
                flag("a card was not tried once", order)

    def end(order):
        order["log"].append("restore")
        give(order, 9, .2)
        view, before = rest(order), tries(order)
        for card, key in order["sent"]:
            if send(order, card, key) != 202:
                flag("a repeat was refused", order)
        if tries(order) > TRIES or tries(order) != before:
            flag("too many tries", order)
        if view["status"] == "rejected" and before < TRIES:
            flag("rejected with a try left", order)
        if sum(line["result"] == "captured" for line in c.ledger("payment", order)) != (view["charge"] == "charged"):
            flag("wrong captures", order)

    list(pool.map(lambda order: (give(order, order["dice"].randint(0, 1)), rest(order), order["log"].append("backup")), orders))
    moment = backed_up()
    list(pool.map(lambda order: give(order, order["dice"].randint(0, 2), .1), orders))
    later = backed_up()
    restore(c, later if CONTROL else moment, "--replay")
    list(pool.map(end, orders))
    say(dict(answers))
    for what, logs in flags.items():
        print("==", what, len(logs), *sorted(logs, key=len)[:4], sep="\n  ")
    return "; ".join("%s: %d" % (what, len(logs)) for what, logs in flags.items())


main(story, begin=False, nodes=1)
