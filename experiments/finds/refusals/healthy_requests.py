#!/usr/bin/env python3
"""Orders, refunds and shipments get no 503 beside refused refunds, in splits, or while a restarted node takes its shards back."""
from common import *


def story(c):
    c.begin()
    refuse_many(c, "early", 6000)
    phase, seen, slowest = ["calm"], collections.defaultdict(collections.Counter), collections.Counter()

    def note(kind, send):
        began = time.time()
        answer = send()
        seen[phase[-1]][outcome(answer) + (" for " + kind if answer[0] == 503 else "")] += 1
        slowest[phase[-1]] = max(slowest[phase[-1]], time.time() - began)
        return answer

    def shop(worker):
        for number in range(10 ** 6):
            if phase[-1] == "over":
                return
            node = number % 2
            status, order = note("orders", lambda: c.place("c%d-%d" % (worker, number), "k", node=node, seconds=0))
            time.sleep(0.2)
            if status == 202:
                for key, verb, body in (("a", "refunds", {"amount": 10 ** 6}), ("b", "refunds", {"amount": 1}), ("c", "shipments", {"carrier": "C", "tracking_number": "1"}), ("d", "replay", None)):
                    note(verb, lambda: c.act(verb, order, body, key, seconds=0, node=node))

    for worker in range(32):
        threading.Thread(target=shop, args=[worker], daemon=True).start()
    time.sleep(15)
    phase.append("splits"); c.operate("shards", "split", "--to", "24")
    until(lambda: c.ask("GET", "/v1/shards")[1].get("count") == 24, 120, "the splits"); time.sleep(10)
    for _ in range(3):
        phase.append("stop"); c.stop(2); time.sleep(3)
        phase.append("take-back"); c.start(2); c.ready(2); time.sleep(12)
    phase.append("over"); time.sleep(1)
    for name, counts in seen.items():
        say(name, dict(counts), "slowest %.2f s" % slowest[name])
    return any(got.startswith(("503", "0", "409 stale")) for counts in seen.values() for got in counts) and "a healthy request was turned away"


main(story, backlog_limit=2400, shards=3)
