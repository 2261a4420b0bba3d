#!/usr/bin/env python3
"""O6, O7 (K122). A batch of follow-up calls is throttled or hangs while new orders come.
BATCH=refund|shipment|void. HOW=429|hang. STRAY is the part of other calls that get one 429 (0.02; the bug needs some). --control leaves the batch out."""
import random
from gaterig import *

E = os.environ.get
BATCH, HOW, STRAY, COUNT, LIMIT, RATE = E("BATCH", "refund"), E("HOW", "429"), float(E("STRAY", 0.02)), int(E("COUNT", 600)), float(E("LIMIT", 5)), int(E("RATE", 40))


def story(c):
    c.begin()
    place = lambda name: c.accepted("customer-%s" % name, "k", payment_token="tok_%s" % name, lines=[{"sku": "SKU-%s" % name, "quantity": 1, "unit_price": 1999}])
    if BATCH == "void":
        c.warehouse.rule = lambda operation, body: 503 if operation == "book" else None
        old = parallel(place, range(COUNT), 8)
        parallel(lambda order: c.reach(order, hold="held"), old)
    else:
        old = c.charged(parallel(place, range(COUNT), 8))
    ids, served, lock, dice = {order["id"] for order in old}, [0], threading.Lock(), random.Random(1)

    def limiter(operation, body):
        if body.get("order") in ids and (operation == BATCH or BATCH == "shipment"):
            if HOW == "hang":
                time.sleep(40)
                return 503
            with lock:
                if (time.time() - served[0]) * LIMIT < 1:
                    return 429
                served[0] = time.time()
        elif body and operation in ("authorize", "capture") and dice.random() < STRAY:
            return 429

    proxy = c.warehouse if BATCH == "shipment" else c.payment
    proxy.rule = limiter
    body = {} if BATCH == "refund" else {"carrier": "ups", "tracking_number": "1Z"}
    if BATCH == "void":
        say("the batch got", collections.Counter(parallel(lambda order: c.act("cancel", order, seconds=0)[0], [] if CONTROL else old, 100)))
        c.warehouse.rule = lambda operation, body: None
        time.sleep(10)
    elif not CONTROL:
        say("the batch got", collections.Counter(parallel(lambda order: c.act(BATCH + "s", order, body, "k1", seconds=0)[0], old, 100)))
    time.sleep(5)
    began = time.time()

    def timed(number):
        time.sleep(max(0, began + number / RATE - time.time()))
        return place("new-%d" % number)

    new = parallel(timed, range(RATE * 40), 8)
    time.sleep(5)
    for first in range(0, 45, 5):
        say(first, dict(collections.Counter("%s %s" % (e["operation"], e["status"]) for e in proxy.seen if 0 <= e["at"] - began - first < 5)))
    done = {e["body"].get("order"): e["at"] for e in proxy.seen if e["operation"] in ("capture", "book") and e["status"] == 200}
    waits = sorted(done.get(order["id"], time.time()) - began - number / RATE for number, order in enumerate(new))
    say("new orders took: median %.1f s, p90 %.1f s, most %.1f s" % (waits[len(waits) // 2], waits[len(waits) * 9 // 10], waits[-1]))
    views = parallel(lambda order: c.read(order)[1], new)
    say(collections.Counter((view["status"], view["charge"]) for view in views))
    if waits[len(waits) * 9 // 10] > 5:
        return "a tenth of the new orders waited over 5 s"


main(story, founders=int(E("NODES", 1)), shards=3, proxied=True)
