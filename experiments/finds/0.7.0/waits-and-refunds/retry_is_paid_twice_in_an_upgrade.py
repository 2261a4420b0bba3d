"""In a rolling upgrade, a node of 0.7.0 takes `retry_of` for a shard that 0.6.0 leads, and nobody checks it. So one failed refund is paid twice.

It needs $OLD_LARKSPUR, a build of 0.6.0. --control upgrades all three nodes, and still leaves the cluster at version 6.
"""
from bank import *


def story(c):
    c.programs = dict.fromkeys(c.live, os.environ["OLD_LARKSPUR"])
    bank = Bank(c)
    c.begin()
    orders = [c.place("shopper-%d" % number) for number in range(9)]
    failed = bank.failed_refunds(orders, {"amount": 1000})
    c.roll(c.program, *(c.live if CONTROL else [0]))
    twice = []
    for order in orders:
        owed = [each["amount"] for each in c.read(order)["owed_refunds"]]
        answers = [c.refund(order, {"amount": 1000, "retry_of": [failed[order["id"]]]}) for clerk in range(2)]
        c.reach(order, lambda view: all(each["status"] != "pending" for each in view["refunds"]))
        paid = c.executed(order, "refunded")[1:]
        say("owed", owed, "; two clerks got", [(status, body.get("code")) for status, body in answers], "and the provider paid", paid)
        if sum(paid) > 1000:
            twice.append(order)
    if twice:
        return "%d of %d debts of 1000 were paid twice" % (len(twice), len(orders))


main(story, begin=False, shards=3)
