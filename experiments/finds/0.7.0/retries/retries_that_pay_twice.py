"""Four stories in which an order's debts are counted wrongly. Each has a control, which --control runs. They take about four minutes."""
from till import *

MUG, TEAPOT = 0, 1


def story(c):
    till, wrong = Till(c), []
    parts, lines, moved, restored = till.sell("parts", "lines", "moved", "restored")
    moment = backed_up()

    def pay(order, *words, **more):
        status, answer = till.refund(order, *words, **more)
        if status != 202:
            raise SetupFailed("a refund got %s" % answer)
        return answer["id"]

    def pay_debts(order, worth, what):
        for id, amount in till.owed(order).items():
            pay(order, amount, retry_of=[id])
        if (paid := c.read(order)["amount_refunded"]) != worth:
            wrong.append("%s: %d was paid for %s worth %d" % (order["customer"], paid, what, worth))

    teapot = pay(parts, 5000, {TEAPOT: 1})
    two = [pay(lines, 2000, {MUG: 2}), pay(lines, 5000, {TEAPOT: 1})]
    small, large = pay(moved, 1000, {MUG: 1}), pay(moved, 5000, {TEAPOT: 1})
    first, second = pay(restored, 1000, {MUG: 1}), pay(restored, 1000, {MUG: 1})
    till.send_back((parts, teapot), *((lines, id) for id in two), (moved, small), (moved, large), (restored, second))

    # The refunds of the mugs and of the teapot have failed. All three units are refunded again, in other groups.
    for units in [{TEAPOT: 1}, {MUG: 1}, {MUG: 1}] if CONTROL else [{TEAPOT: 1, MUG: 1}, {MUG: 1}]:
        pay(lines, sum(PRICES[line] for line in units), units)
    pay_debts(lines, 7000, "units")

    # One retry pays the small debt and a part of the large one. Two more pay the rest of the large one.
    pay(moved, 3000, retry_of=[small, large])
    part = 1500 if CONTROL else 2000
    pay(moved, part, retry_of=[large])
    status, answer = till.refund(moved, 3000 - part, retry_of=[large])
    if status != 202:
        wrong.append("moved: the rest of a debt got %s, and a paid debt is %slisted again" % (answer["code"], "" if small in till.owed(moved) else "not "))

    retries = [pay(parts, amount, retry_of=[teapot]) for amount in ([5000] if CONTROL else [1000, 4000])]
    again = pay(restored, 1000, {MUG: 1})
    till.send_back(*((parts, id) for id in retries), (restored, first), (restored, again))

    # Both parts of the teapot's retry have failed, and the teapot is refunded anew.
    pay(parts, 5000, {TEAPOT: 1})
    pay_debts(parts, 5000, "a teapot")

    # One retry pays both of the mugs' debts. The restore loses the times of the failures.
    pay(restored, 2000, retry_of=[first, again])
    if till.owed(restored):
        raise SetupFailed("the mugs are still owed")
    later = backed_up()
    restore(c, later if CONTROL else moment)
    c.reach(restored, lambda view: [each["status"] for each in view["refunds"]].count("failed") == 3, 150)
    pay_debts(restored, 2000, "mugs")
    return "; ".join(wrong)


main(story, begin=False, nodes=1)
