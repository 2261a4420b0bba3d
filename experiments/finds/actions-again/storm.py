#!/usr/bin/env python3
"""Replays and dismissals without a key, and erasures that race with refunds, replays and orders, while nodes are killed and shards are split.

With OLD_LARKSPUR the cluster is founded by that release, and two of its three nodes are upgraded instead. Requests go to an upgraded one.
"""
import itertools, random
from common import *

OLD = os.environ.get("OLD_LARKSPUR")


def story(c):
    c.program = OLD or LARKSPUR
    c.begin()
    c.program = LARKSPUR
    if OLD:
        c.stop(0); c.start(0); c.ready(0, 1, 2)
    c.payment.rule = lambda operation, body: 400 if operation == "capture" and body.get("amount") == 77 else None
    seen, wrong, replayed, raced, over = collections.Counter(), [], [], [], threading.Event()
    node = lambda: 0 if OLD else random.randrange(3)

    def post(path, body=None, key=None):
        status, answer = c.ask("POST", path, body, key, node=node())
        seen[path.rpartition("/")[2], status, answer.get("code") if status else ""] += 1
        return status

    def operate(name):
        order = c.accepted(name, "k", lines=[{"sku": "A", "quantity": 1, "unit_price": 77}])
        path, replays = c.path(name, order["id"]), []
        for _ in range(3):
            c.reach(order, charge="failed")
            replays.append(post(path + "/replay"))
        c.reach(order, charge="failed")
        dismissals = [post(path + "/dismiss") for _ in range(3)]
        if dismissals.count(202) > 1 or (dismissals[0] == 409 and set(replays) == {202}):
            wrong.append((name, replays, dismissals))
        replayed.append((order, replays))

    def race(name):
        [order] = c.charged([c.accepted(name, "k")])
        path = c.path(name, order["id"])
        acts = [lambda: post("/v1/customers/%s/erase" % name), lambda: post(path + "/refunds", {"amount": 5}, "r"), lambda: post(path + "/replay"), lambda: c.accepted(name, "new")]
        raced.append((order, *parallel(lambda act: time.sleep(random.random() / 50) or act(), acts)))

    def work(number):
        for turn in itertools.takewhile(lambda _: not over.is_set(), itertools.count()):
            try:
                (operate if number % 2 else race)("c%d-%d" % (number, turn))
            except SetupFailed as failure:
                wrong.append(str(failure))

    workers = [threading.Thread(target=work, args=[number], daemon=True) for number in range(16)]
    [each.start() for each in workers]
    for victim, shards in ((1, 4), (0 if OLD else 2, 6), (1, 9)):
        time.sleep(8)
        OLD or c.operate("shards", "split", "--to", str(shards), check=False)
        c.kill(victim); c.start(victim); c.ready(0, 1, 2)
    over.set(); [each.join() for each in workers]; time.sleep(8)
    for order, replays in replayed:
        captures = len({each["key"] for each in c.payment.calls(order, "capture")})
        seen["captures beyond those asked for", captures - 1 - replays.count(202), "undecided %d" % (3 - replays.count(202))] += 1
        if captures < 1 + replays.count(202):
            wrong.append((order["id"], replays, captures))
    for order, erasure, refund, _, new in raced:
        view, later = c.read(order)[1], c.reach(new, charge="charged")
        booked = all(each["body"].get("ship_to", {}).get("line1") for each in c.warehouse.calls(new, "book"))
        if ((erasure == 202 and view.get("ship_to")) or (erasure == 409 and not (view.get("ship_to") and later.get("ship_to")))
                or (refund == 202 and view["amount_refunded"] != 5) or not booked):
            wrong.append((erasure, refund, booked, view, later))
    say(len(replayed), "orders replayed and", len(raced), "raced:", sorted(seen.items(), key=str))
    return wrong and "%d wrong, such as %s" % (len(wrong), wrong[:3])


main(story, shards=3, proxied=True)
