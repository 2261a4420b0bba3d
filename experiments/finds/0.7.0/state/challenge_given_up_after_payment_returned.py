"""A challenge that the shopper has passed is voided, and its order made stuck, although payment returned well within the retry budget.

Plain orders that met the same outage go on. --control ends the outage after 5 s.
"""
from rig import *

BUDGET, COUNT = 60, 4
OUTAGE = 5 if CONTROL else BUDGET - 8


def story(c):
    orders = [c.place("c%d" % n, payment_token="tok_challenge_pass", payment={"interactive": True, "tries": 1, "timeout": "15m"}) for n in range(COUNT)]
    for order in orders:
        c.reach(order, lambda view: wait_of(view, "payment").get("needs") == "action")
    c.faults("payment", {"fault": "refuse"})
    began = time.time()
    for order in orders:
        c.ask("POST", c.path(order, "/waits/payment/wake"))
    plain = [c.place("p%d" % n) for n in range(2)]
    time.sleep(began + OUTAGE - time.time())
    c.faults("payment")
    say("payment is back after %d s of a budget of %d s" % (OUTAGE, BUDGET))
    until(lambda: all(c.read(order)["status"] != "pending" for order in orders + plain), 60, pause=1)
    time.sleep(5)
    for order in orders + plain:
        say(order["customer"], brief(c.read(order)), [(line["operation"], line["result"], round(seconds(line["received_at"]) - began)) for line in c.ledger("payment", order)][-4:])
    stuck = [order for order in orders if c.read(order)["status"] == "stuck"]
    if stuck:
        return "%d of %d passed challenges were given up after payment had returned" % (len(stuck), COUNT)


main(story, nodes=1, retry_budget="%ds" % BUDGET)
