"""A retry that got 503 is lost in a restore, so a clerk makes another. A second restore brings the first back, and both are paid.

The first restore goes to too early a time, and the second to the right one. With --control the retries also name the order's lines, which a recovery checks.
"""
from bank import *


def story(c):
    c.options["backup"] = c.folder("backup")
    bank = Bank(c)
    c.begin()
    order = c.place()
    body = {"amount": 1000, **({"lines": [{"line": 0, "quantity": 2}]} if CONTROL else {})}
    retry = dict(body, retry_of=[bank.failed_refunds([order], body)[order["id"]]])
    time.sleep(3)
    early = time.time()
    time.sleep(2)
    c.kill("payment")
    say("the first retry got", c.refund(order, retry, limit=0)[0])
    time.sleep(4)
    late = time.time()
    time.sleep(2)
    c.kill(0)
    c.simulators("payment")
    c.restore(early)
    say("owed:", c.read(order)["owed_refunds"])
    say("the second retry got", c.refund(order, retry)[0])
    c.reach(order, lambda view: view["amount_refunded"] == 1000)
    c.kill(0)
    c.restore(late)
    view = c.reach(order, lambda view: all(each["status"] != "pending" for each in view["refunds"]))
    say([(each["status"], each["amount"], each.get("retry_of")) for each in view["refunds"]])
    paid = c.executed(order, "refunded")[1:]
    if sum(paid) > 1000:
        return "for a debt of 1000 the provider paid %s" % paid


main(story, begin=False, nodes=1)
