#!/usr/bin/env python3
"""The payment simulator answers each authorization in 5 to 8 s, however many it gets. It has no queue, fails no call, and stays under the time-out of 10 s.
With --control it takes a steady 6.5 s. LEAST and MOST set other seconds, RATE, NODES and SECONDS the sale, and FLAGS the nodes' options.
The sale begins with RUSH orders in one second, which hastens the fault. With RUSH=0 it comes by chance, within a few minutes."""
from rig import *

LEAST, MOST, RATE, NODES, SECONDS, RUSH = (float(os.environ.get(name, usual)) for name, usual in dict(LEAST=5, MOST=8, RATE=5, NODES=1, SECONDS=240, RUSH=100).items())


async def run(cluster):
    shop, steps = Shop(cluster), 1 if CONTROL else 30
    sell = lambda prefix: lambda n: shop.sell(f"{prefix}{n}", payment_token=f"tok_{n}")
    await at_rate(RATE, 5, sell("early"))
    cluster.faults(cluster.payment, *({"fault": "slow", "operation": "authorize", "share": 1 / (steps - n), "delay_ms": 1000 * (LEAST + (MOST - LEAST) * (n + 0.5) / steps)}
                                      for n in range(steps)))
    say("Authorizations are slow.")
    if RUSH:
        await at_rate(RUSH, 1, sell("rush"))
        await asyncio.sleep(3)
    sale, before = asyncio.create_task(at_rate(RATE, SECONDS, sell("c"))), len(shop.took)
    while not sale.done():
        await asyncio.sleep(10)
        say(f"placed {len(shop.placed)}, confirmed in these 10 s {len(shop.took) - before}, open {dict(collections.Counter(shop.status.values()))}, longest {shop.ages()[-1]:.0f} s")
        before = len(shop.took)
    say(cluster.command("status")[1])
    return shop.ages()[-1] > 20, f"{len(shop.took)} of {len(shop.placed)} orders were confirmed, and the longest wait was {shop.ages()[-1]:.0f} s"


def play():
    with Cluster(shards=int(NODES), nodes=int(NODES), flags=os.environ.get("FLAGS", "").split()).up() as cluster:
        return asyncio.run(run(cluster))


main(play)
