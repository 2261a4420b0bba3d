"""What each scenario does to a cluster while the bystanders shop."""
import random

USUAL_RATE = 750  # Orders a second: three nodes' share of 3,000 on twelve.
LARGE = 30_000
LARGEST = 62 * 1024
CALLS_IN_FLIGHT = 1_300
# Such a drop must come before the oldest calls time out, at 10 s, or no more of them can be in flight.
LONGEST_BUILD_UP_S = 9
FLOOD_S = 20


def orders(count, rate, **mark):
    """Like every load here it extends flash, because a load sets the simulators' latency for all."""
    return {"extends": "flash", "rate": rate, "duration": f"{1000 * count // rate}ms", "reads": {"per_order": 0},
            "skus": {"sale_share": 0, "selling_out": 0}, "duplicate_share": 0, "marks": [{"share": 1, **mark}]}


def backlog(stress):
    """Payment returns to 8,000 waiting orders of 62 KiB."""
    stress.cluster.payment_faults({"fault": "refuse"})
    stress.place("waiting", orders(8_000, 400, basket_bytes=LARGEST))
    stress.cluster.payment_faults()


def dropped(stress):
    """Payment's connections drop while 4,000 orders of 30 KB wait on one shard, with 1,300 calls in flight."""
    cluster = stress.cluster
    hang = {"fault": "hang", "match": "tok_heavy"}
    cluster.payment_faults(hang)
    load = stress.start("one-shard", orders(4_000, 400, basket_bytes=LARGE, customer="heavy", token_prefix="tok_heavy"))
    # Twice: while the orders arrive, and when all of them wait. A node may allow itself fewer calls.
    for _ in range(2):
        stress.wait(lambda: cluster.most_payment_calls_in_flight() >= CALLS_IN_FLIGHT, at_most_s=LONGEST_BUILD_UP_S)
        stress.say(f"dropping payment's connections, with {cluster.most_payment_calls_in_flight()} calls on one")
        cluster.payment_faults({"fault": "reset"})
        stress.pause(1)
        cluster.payment_faults(hang)
        stress.wait(lambda: not load.running())
    stress.require_accepted(load)
    cluster.payment_faults()


def dropped_peer_down(stress):
    """The same, with a node killed first. It starts again afterwards."""
    stress.cluster.kill(random.Random(stress.seed).choice(stress.cluster.nodes))
    stress.pause(3)
    dropped(stress)
    stress.pause(5)
    stress.cluster.up()


def lists(stress):
    """One token sends 1,000 lists of 100 orders of 30 KB at once, and then one sends 100,000 ordinary lists."""
    stress.place("large", orders(100, 100, basket_bytes=LARGE, customer="large"))
    stress.place("ordinary", orders(100, 100, customer="ordinary"))
    stress.finish(stress.flood("gets", "large", 10, suffix="?limit=100", at_once=1_000, connections=10, every_s=5))
    stress.finish(stress.flood("gets", "ordinary", 10, suffix="", at_once=100_000, connections=10, every_s=5))


def idle(stress):
    """Nodes that may open 2,048 files get 9,000 idle connections, while large orders make them open new files."""
    load = stress.start("large", orders(100 * FLOOD_S, 100, basket_bytes=LARGEST))
    stress.finish(stress.flood("idle", "idle", FLOOD_S, connections=9_000))
    stress.require_accepted(load)


def mixed(stress):
    """Ten times the usual orders, some of random large sizes, through an outage and every kind of flood at once."""
    dice = random.Random(stress.seed)
    seconds = 40
    stress.place("large", orders(100, 100, basket_bytes=dice.randint(LARGE, 64_000), customer="large"))
    stress.place("ordinary", orders(100, 100, customer="ordinary"))
    crowd = orders(10 * USUAL_RATE * seconds, 10 * USUAL_RATE)
    crowd["marks"] = [{"share": 0.005, "basket_bytes": dice.randint(1_000, 64_000)} for _ in range(6)]
    crowd["marks"].append({"share": 0.005, "basket_bytes": 64_000, "customer": "heavy"})
    load = stress.start("crowd", crowd)
    wait = f"/{stress.newest_order('large')}?after_version=1000&wait={dice.randint(5, 15)}s"
    floods = [
        stress.flood("gets", "large", seconds, suffix=f"?limit={dice.randint(50, 100)}", at_once=1_000, connections=10, every_s=5),
        stress.flood("gets", "large", seconds, suffix="?limit=100", at_once=1_000, connections=100, every_s=10, reading=False),
        stress.flood("gets", "large", seconds, suffix=wait, at_once=20_000, connections=20, every_s=5),
        stress.flood("gets", "ordinary", seconds, suffix="", at_once=dice.randint(5_000, 10_000), connections=50, every_s=1),
        stress.flood("oversized", "oversized", seconds, key=stress.cluster.config["storefront_key"], connections=20),
        stress.flood("slow_bodies", "slow", seconds, key=stress.cluster.config["storefront_key"], connections=3_000),
        stress.flood("idle", "idle", seconds, connections=3_000),
    ]
    for fault in dice.sample(["refuse", "hang", "reset"], 3):
        stress.pause(dice.uniform(3, 8))
        stress.cluster.payment_faults({"fault": fault})
        stress.pause(dice.uniform(1, 4))
        stress.cluster.payment_faults()
    stress.finish(*floods)
    stress.report(load)


ALL = {scenario.__name__.replace("_", "-"): scenario for scenario in (backlog, dropped, dropped_peer_down, lists, idle, mixed)}
OPEN_FILES = {"idle": 2_048}
