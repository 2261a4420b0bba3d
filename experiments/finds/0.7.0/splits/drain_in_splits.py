#!/usr/bin/env python3
"""Six nodes split their shards. One crashes at a fork and stays down, and another is drained at once. When the drain has ended, the drained node
is wiped and the crashed one returns. The splits must end, and every order must be readable. SEED chooses the fork and the nodes."""
import random
from rig import *

DICE = random.Random(int(os.environ.get("SEED", "1")))


def story(c):
    c.begin()
    c.backed_up()
    orders = parallel(lambda n: c.accepted("c%d" % n), range(150), 4)
    child, (crashed, drained) = DICE.choice([3, 5]), DICE.sample([3, 4, 5], 2)
    c.insist("POST", "/v1/shards/split", {"to": 12})
    end = time.time() + 40
    while not any("orders-%d" % child in name for node in range(6) for name in os.listdir(c.data(node) + "/stores")) and time.time() < end:
        time.sleep(0.001)
    c.kill(crashed)
    say("node", crashed, "has crashed at shard", child, c.ask("GET", "/v1/shards")[1])
    code, text = c.operate("nodes", "drain", str(drained), check=False, timeout=110)
    say("the drain of node", drained, "exits with", code, text[-200:], c.ask("GET", "/v1/shards")[1])
    if code:
        raise SetupFailed("the drain did not end")
    c.kill(drained)
    c.empty(drained)
    c.start(crashed)
    if not until(lambda: c.ask("GET", "/v1/shards")[1].get("count") == 12, 60):
        return "the splits did not end: %s" % c.ask("GET", "/v1/shards")[1]
    gone = sum(status != 200 for status, _ in parallel(c.read, orders, 30))
    return gone and "%d orders can't be read" % gone


main(story, founders=6, shards=2)
