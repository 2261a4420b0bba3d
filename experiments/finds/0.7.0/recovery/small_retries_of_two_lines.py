"""The refund of a mug with the teapot fails, and so do small retries of it, and a refund of both mugs. A mug and the teapot are then refunded anew, so only
one mug must be owed. With --control the small retries are left out.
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
    ask("R0", 6000, {0: 1, 1: 1}), back("R0")
    if CONTROL:
        ask("R3", 2000, {0: 2}), back("R3")
    else:
        ask("R1", 1000, of=["R0"]), ask("R2", 1000, of=["R0"]), back("R1", "R2")
        ask("R3", 2000, {0: 2}), ask("R4", 167, of=["R2"]), back("R3", "R4")
    ask("R5", 6000, {0: 1, 1: 1})
    for order in orders:
        for id, amount in till.owed(order).items():
            till.refund(order, amount, retry_of=[id])
    paid = [c.read(order)["amount_refunded"] for order in orders]
    return paid != [7000, 7000] and "%s were paid for units worth 7000" % paid


main(story, begin=False, nodes=1)
