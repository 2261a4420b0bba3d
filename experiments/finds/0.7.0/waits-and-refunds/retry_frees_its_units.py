"""A failed refund is paid again with the body that returns.md shows. Its unit stays free, so the same teapot is refunded a second time.

With --control the retry repeats the lines, which the page no longer asks for.
"""
from bank import *


def story(c):
    bank = Bank(c)
    c.begin()
    order = c.place(lines=[{"sku": "TEAPOT-1", "quantity": 1, "unit_price": 1250}, {"sku": "KETTLE-1", "quantity": 1, "unit_price": 5000}])
    teapot = {"amount": 1250, "lines": [{"line": 0, "quantity": 1}]}
    failed = bank.failed_refunds([order], teapot)[order["id"]]
    say("the retry got", c.refund(order, dict(teapot if CONTROL else {"amount": 1250}, retry_of=[failed]))[0])
    c.reach(order, lambda view: view["amount_refunded"] == 1250)
    status, answer = c.refund(order, teapot)
    say("another refund of the teapot got", status, answer.get("code"))
    view = c.reach(order, lambda view: all(each["status"] != "pending" for each in view["refunds"]))
    if view["amount_refunded"] > 1250:
        return "for one teapot of 1250 the provider paid %s" % c.executed(order, "refunded")[1:]


main(story, begin=False, nodes=1)
