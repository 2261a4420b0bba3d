"""`GET /v1/waits` skips an open challenge about which payment is asked between two pages. It takes a minute.

No fault: the question takes two to three seconds. --control reads both pages after the answer.
"""
from rig import *


def story(c):
    c.reach(c.place("warm"), lambda view: view["charge"] == "charged")
    c.faults("payment", {"fault": "slow", "operation": "resume"})
    order = c.place(payment_token="tok_challenge_x", payment={"interactive": True, "tries": 1, "timeout": "45s"})
    c.reach(order, lambda view: wait_of(view, "payment").get("needs") == "action")
    for customer in "bo", "cy", "di":
        c.place(customer, waits=[{"name": "review", "before": "payment", "timeout": "50s", "then": "cancel"}])
    page = lambda cursor: c.insist("GET", "/v1/waits?limit=2&cursor=" + cursor, operator=True)[1]
    until(lambda: any(line["operation"] == "resume" for line in c.ledger("payment", order)) or time.time() > seconds(wait_of(c.read(order), "payment")["until"]) - 14, 60, "the question")
    time.sleep(5 * CONTROL)
    pages = [page("")]
    time.sleep(5 * (not CONTROL))
    while pages[-1]["next_cursor"]:
        pages.append(page(pages[-1]["next_cursor"]))
    listed, view = [each["customer"] for one in pages for each in one["waits"]], c.read(order)
    say("listed:", listed, "unanswered:", [one["unanswered_shards"] for one in pages], "|", brief(view))
    if wait_of(view, "payment")["state"] != "open":
        raise SetupFailed("the challenge has ended")
    if order["customer"] not in listed:
        return "a challenge that was open all the time is on no page"


main(story, nodes=1)
