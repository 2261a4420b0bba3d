"""Three nodes are killed in random order and started on their own folders, often in the middle of a cold start. Usage: staggered_starts.py SEED SECONDS

No copy may be "rebuilt from its peers", no node may exit, and every accepted order must be readable at the end.
"""
import random
from rig import *

rng, ALL = random.Random(int(sys.argv[1])), (0, 1, 2)


def story(c):
    c.begin()
    shoppers = Shoppers(c, rate=60, threads=6)
    shoppers.end += 900
    while time.time() - BEGAN < int(sys.argv[2]):
        if len(c.running()) < 3:
            return "a node has exited: %s" % [c.log(node)[-500:] for node in ALL if node not in c.running()]
        down = rng.sample(ALL, rng.choice([1, 2, 2, 3, 3]))
        for node in down:
            c.kill(node), time.sleep(rng.choice([0, 0, 0.05, 0.3, 1.5]))
        for node in rng.sample(down, len(down)):
            c.start(node), time.sleep(rng.choice([0, 0, 1]))
        await_log(c, ALL, "Leading orders", 15)
        time.sleep(rng.choice([0, 0, 0.02, 0.1, 0.5, 2, 4, 6]))
        say(down, len(shoppers.orders), "orders")
    c.ready(*ALL)
    shoppers.stop()
    if not until(lambda: not closed_shards(c, 0), 40):
        return "shards are closed: %s" % [c.readiness(node) for node in ALL]
    if not all(parallel(lambda order: until(lambda: c.read(order)[0] == 200, 10), shoppers.orders)):
        return "an order can't be read"
    return " ".join(line for node in ALL for line in c.log(node).splitlines() if "rebuilt from its peers" in line or "is closed" in line)


main(story, shards=12)
