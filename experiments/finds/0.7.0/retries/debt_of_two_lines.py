"""The refunds of a mug with the teapot, and of the other mug, both fail. Both mugs are refunded anew, and then the teapot. Nothing must be owed.
With --control the mugs are refunded one at a time.
"""
from till import *


def story(c):
    till = Till(c)
    (order,) = till.sell("ada")
    till.send_back(*[(order, till.refund(order, amount, units)[1]["id"]) for amount, units in ((6000, {0: 1, 1: 1}), (1000, {0: 1}))])
    for amount, units in ([(1000, {0: 1})] * 2 if CONTROL else [(2000, {0: 2})]) + [(5000, {1: 1})]:
        say(units, "gets", till.refund(order, amount, units)[0], "and the debts are", list(till.owed(order).values()))
    for id, amount in till.owed(order).items():
        till.refund(order, amount, retry_of=[id])
    paid = c.read(order)["amount_refunded"]
    return paid != 7000 and "%d was paid for units worth 7000" % paid


main(story, begin=False, nodes=1)
