"""The receiver answers in 300 ms. It fails with 500 on one order's event, as a handler does that throws. The other shards' events are all good.

In the control it takes that event too.
"""
from rig import *

RATE, SECONDS = 50, 45


def story(c):
    c.begin()
    receiver, arrivals, sizes = Receiver(PORT + 40), {}, []

    def status(body):
        time.sleep(0.3)
        if b"BAD-SKU" in body and not CONTROL:
            return 500
        events = json.loads(body)
        sizes.append(len(events))
        for event in events:
            if "placed" in event["type"]:
                arrivals.setdefault(event["subject"], time.time())
        return 200

    receiver.status = status
    c.operate("settings", "feed=" + receiver.url, "feed-secret=" + webhook_secret())
    bad = c.accepted("mallory", "key", lines=[{"sku": "BAD-SKU", "quantity": 1, "unit_price": 100}])
    time.sleep(2)
    probes = [c.accepted("customer-%d" % n, "probe") for n in range(40)]
    time.sleep(6)
    healthy = [order["customer"] for order in probes if order["id"] in arrivals]
    say(len(healthy), "of 40 customers are in shards whose feed works")
    began, placed = time.time(), {}

    def place(n):
        time.sleep(max(0, began + n / RATE - time.time()))
        placed[c.accepted(healthy[n % len(healthy)], "key-%d" % n)["id"]] = time.time()

    del sizes[:]
    parallel(place, range(RATE * SECONDS))
    took = time.time() - began
    say("%d orders in %.0f s; %.0f events a second arrived, %.1f a batch" % (len(placed), took, sum(sizes) / took, sum(sizes) / len(sizes)))
    time.sleep(5)
    missing = [at for order, at in placed.items() if order not in arrivals]
    return missing and "5 s after the last order, %d of the healthy shards' %d have no event, the oldest for %.0f s" % (
        len(missing), len(placed), time.time() - min(missing))


main(story, founders=1, shards=2)
