"""A capture has failed, and a replay with a new card gets 202 and is charged. The nodes are restored to before that replay.
Its repeat must get 202 again. With --control the backup has the replay.
"""
from till import *


def story(c):
    c.options["backup"] = c.folder("backup")
    c.begin()
    c.simulator("payment", "PUT", "settings", {"hold_lifetime_s": 15})
    c.faults("payment", {"fault": "refuse", "operation": "capture"})
    order = c.place()
    c.reach(order, lambda view: view["status"] == "confirmed")
    time.sleep(18)
    c.faults("payment", {"fault": "refuse", "operation": "authorize"})
    c.reach(order, lambda view: view["charge"] == "failed", 120)
    c.faults("payment")
    moment, key = backed_up(), uuid7()
    replay = lambda: c.insist("POST", c.path(order, "/replay"), {"payment_token": "tok_new"}, key, operator=True)
    say("The replay gets", replay()[0], "and its repeat", replay()[0])
    later = backed_up()
    restore(c, later if CONTROL else moment)
    status, answer = replay()
    say(status, answer.get("detail"), [line["result"] for line in c.ledger("payment", order)])
    return status != 202 and "the repeat gets %d %s, and the order reads %s" % (status, answer["code"], c.read(order)["charge"])


main(story, begin=False, nodes=1, retry_budget="30s")
