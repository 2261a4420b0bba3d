"""Two mugs are refunded. The second refund fails, and is made again without `retry_of`. Then the bank sends the first back, which is never listed as owed.

The old retry is taken for a retry of the first refund, although that had not failed yet. With --control the retry names its refund in `retry_of`.
"""
from bank import *


def story(c):
    bank = Bank(c)
    c.begin()
    mug = lambda amount: {"amount": amount, "lines": [{"line": 0, "quantity": 1}]}
    # The second order's failed refund had a fee taken off, which its retry waives.
    orders = [(c.place(lines=[{"sku": "MUG-1", "quantity": 2, "unit_price": 1000}, {"sku": "KETTLE-1", "quantity": 1, "unit_price": 5000}]), amount) for amount in (1000, 800)]
    settled = lambda order, *states: c.reach(order, lambda view: tuple(each["status"] for each in view["refunds"]) == states, 90)
    for order, amount in orders:
        c.reach(order, lambda view: view["charge"] == "charged")
        order["first"], order["second"] = (c.refund(order, mug(each))[1]["id"] for each in (1000, amount))
        settled(order, "refunded", "refunded")
        bank.send_back(order, order["second"])
    for order, amount in orders:
        settled(order, "refunded", "failed")
        c.refund(order, dict(mug(amount), retry_of=[order["second"]]) if CONTROL else mug(1000))
        if settled(order, "refunded", "failed", "refunded").get("owed_refunds"):
            raise SetupFailed("something is owed already")
        bank.send_back(order, order["first"])
    wrong = []
    for order, _ in orders:
        owed = {"first" if each["id"] == order["first"] else "second": each["amount"] for each in settled(order, "failed", "failed", "refunded")["owed_refunds"]}
        status, answer = c.refund(order, dict(mug(1000), retry_of=[order["first"]]))
        say("the bank sent back the first refund, of 1000. Owed:", owed, "Its retry got", status, answer.get("code"))
        if owed != {"first": 1000}:
            wrong.append(owed)
    if wrong:
        return "the first refund's 1000 is owed, and the orders list %s" % wrong


main(story, begin=False, nodes=1)
