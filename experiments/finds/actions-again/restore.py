#!/usr/bin/env python3
"""Console refunds on both sides of a restore are each paid once. Erasures that race with the recovery erase no unfinished order."""
from common import *


def story(c):
    c.options["backup"] = c.backup
    c.begin()
    [order] = c.charged([c.accepted("ada", "k")])
    enter = lambda *amounts: subprocess.run(["node", HERE / "enter_refunds.mjs", c.url(0), c.operator, "ada/" + order["id"], *amounts], check=True, timeout=100)
    refunds = lambda: [(each["amount"], each["status"]) for each in c.read(order)[1]["refunds"]]
    customers = ["c%d" % number for number in range(16)]
    old = c.charged([c.accepted(customer, "old") for customer in customers])
    enter("1")
    until(lambda: " s behind" in c.operate("status")[1], 60, "the backup"); time.sleep(3); moment = now(); time.sleep(1)
    enter("2", "3", "4")
    c.payment.rule = lambda operation, body: 400 if operation == "capture" else None
    unpaid = [c.accepted(customer, "lost") for customer in customers[:8] + ["dismissed"]]
    [c.reach(each, charge="failed") for each in unpaid]
    say("dismissals without a key:", [c.act("dismiss", unpaid[-1])[0] for _ in range(3)], refunds())
    c.kill(); c.restore("--before", moment)
    seen, over = collections.Counter(), threading.Event()

    def erase(customer):
        while not over.wait(0.05):
            seen[customer in customers[:8], c.ask("POST", "/v1/customers/%s/erase" % customer)[0]] += 1

    for customer in customers:
        threading.Thread(target=erase, args=[customer], daemon=True).start()
    c.recover(); time.sleep(5); over.set()
    kept = [bool(c.read(each)[1].get("ship_to")) for each in old]
    say("erasures by (has an unpaid order, status):", dict(seen), "addresses:", kept)
    never = c.act("dismiss", order)[0]
    say("dismissals without a key:", [c.act("dismiss", unpaid[-1])[0] for _ in range(3)], "of a paid order:", never, refunds())
    enter("4", "4")
    say(refunds())
    if sorted(refunds()) != [(amount, "refunded") for amount in (100, 200, 300, 400, 400, 400)]:
        return "a refund was lost or doubled"
    return (kept != [True] * 8 + [False] * 8 or never != 409) and "an erasure or a dismissal was answered wrongly"


main(story, founders=1, shards=2, proxied=True)
