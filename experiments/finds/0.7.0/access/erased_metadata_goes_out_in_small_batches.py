"""The receiver returns from an outage, and needs 3 s for each request. A customer is erased while the feed catches up.

In the control the erasure comes just before the receiver returns.
"""
from rig import *


def story(c):
    c.begin()
    receiver, got, erased = Receiver(PORT + 40), [], []
    c.operate("settings", "feed=" + receiver.url, "feed-secret=" + webhook_secret(), "erase-within=1m")
    first = c.accepted("bob", "key")
    until(lambda: any("captured" in each["type"] for each in receiver.events(first)), 30, "the feed to work")
    time.sleep(2)
    receiver.status = lambda body: 503
    c.charged(parallel(lambda n: c.accepted("customer-%d" % n, "key"), range(95), 2))
    order = c.charged([c.accepted("ada", "key", private_metadata={"born": "1990-01-31"})])[0]
    time.sleep(10)

    def erase():
        if c.insist("POST", "/v1/customers/ada/erase")[0] != 202:
            raise SetupFailed("the erasure was refused")
        erased.append(time.time())

    def slowly(body):
        got.append((time.time(), body))
        time.sleep(3)
        return 200

    if CONTROL:
        erase()
        time.sleep(1)
    receiver.status = slowly
    until(lambda: got, 60, "the feed's next try")
    if not CONTROL:
        erase()
    at, body = until(lambda: [each for each in got if order["id"].encode() in each[1]], 150, "the order's first event")[0]
    say("batches of", [len(json.loads(body)) for _, body in got])
    return b"1990-01-31" in body and at > erased[0] and (
        "the private metadata first went out %d s after the erasure's 202, with erase-within=1m" % (at - erased[0]))


main(story, founders=1, shards=1)
