"""A teapot's refund and a mug's fail. One retry pays the mug and a tenth of the teapot, other retries pay the rest, and all fail. The teapot and both mugs
are then refunded anew, so nothing must be owed. With --control each retry names one debt.
"""
from till import *


def story(c):
    till = Till(c)
    orders = till.sell("ada", "bo")

    def ask(name, amount, units=None, of=None):
        for order in orders:
            order[name] = till.refund(order, amount, units, **({"retry_of": [order[each] for each in of]} if of else {}))[1]["id"]
        say(name, amount, units or of, "leaves the debts", list(till.owed(orders[0]).values()))

    back = lambda *names: till.send_back(*[(order, order[name]) for order in orders for name in names])
    ask("R0", 5000, {1: 1}), ask("R1", 1000, {0: 1}), back("R0", "R1")
    ask("R2", 2500, of=["R0"]), back("R2")
    ask("R3", 2500, of=["R0"])
    if CONTROL:
        ask("R4", 1000, of=["R1"]), ask("R4b", 500, of=["R2"]), back("R3", "R4", "R4b")
    else:
        ask("R4", 1500, of=["R2", "R1"]), back("R3", "R4")
    ask("R5", 6000, {0: 1, 1: 1}), ask("R6", 1000, {0: 1})
    for order in orders:
        for id, amount in till.owed(order).items():
            till.refund(order, amount, retry_of=[id])
    paid = [c.read(order)["amount_refunded"] for order in orders]
    return paid != [7000, 7000] and "%s were paid for units worth 7000" % paid


main(story, begin=False, nodes=1)
