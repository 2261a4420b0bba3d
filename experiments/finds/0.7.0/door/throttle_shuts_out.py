#!/usr/bin/env python3
"""The only shard's leader has a fraction of a core, and a wide sale of CROWD orders a second comes in at another node. Shoppers try again there each second.
It counts how often a try succeeds: the first try of a small order, a later try, and any try of an order of 6 kB."""
from crowd import *

CROWD, SPINNERS = int(os.environ.get("CROWD", 12000)), int(os.environ.get("SPINNERS", 4))
HOLD = {"waits": [{"name": "fraud", "before": "payment", "timeout": "24h", "then": "cancel"}]}
LARGE = {"lines": [{"sku": f"ITEM-{n}-" + "x" * 50, "quantity": 1, "unit_price": 100} for n in range(90)]}


async def run(cluster):
    caller, seen = Caller(cluster), collections.Counter()
    await caller.place_many("w", 3000, **HOLD)
    while not (found := re.search(r"^(\d) +http\S+ +\w+ +\d+ +1 ", cluster.command("status")[1], re.M)):
        await asyncio.sleep(1)
    leader = int(found[1])
    door = (leader + 1) % 3
    for node in cluster.all:
        subprocess.run(["taskset", "-apc", str(CORES[0]) if node == leader else ",".join(map(str, CORES[1:])), str(cluster.nodes[node].pid)], capture_output=True)
    os.sched_setaffinity(0, CORES[1:])
    cluster.others = CORES[1:]
    for _ in range(SPINNERS):
        cluster.spawn("spin", ["sh", "-c", "while :; do :; done"], CORES[:1])
    crowd(cluster, [door], [f"/v1/customers/c{n}/orders" for n in range(CROWD * 55)], 55, "POST", order(**HOLD), connections=1, streams=8000,
          headers=["idempotency-key: " + uuid7(), "content-type: application/json"], rate=CROWD)
    await asyncio.sleep(12)

    async def shopper(n):
        key, kind = uuid7(), "large" if n % 10 == 0 else "small"
        for attempt in range(10):
            outcome, _ = await caller.send(door, "POST", f"/v1/customers/s{n}/orders", order(**HOLD, **(LARGE if kind == "large" else {})), key)
            seen[kind, "first" if attempt == 0 else "later", outcome] += 1
            if outcome == "ok":
                return
            await asyncio.sleep(1)
        seen[kind, "never"] += 1
    await at_rate(30, 25, shopper)
    print(*sorted(seen.items()), cluster.command("status")[1][-700:], sep="\n")
    return seen["large", "never"] + seen["small", "never"] > 0, f"{seen['small', 'never']} of 675 small and {seen['large', 'never']} of 75 large orders were refused ten times"


def play():
    with Cluster(shards=1).up() as cluster:
        return asyncio.run(run(cluster))


main(play)
