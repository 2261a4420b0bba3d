#!/usr/bin/env python3
"""The warehouse refuses calls for 15 s, and returns. Once the backlog has gone, its reservations of one item hang, and those of all others are prompt.
One shopper a second orders a sound item. BAD orders for the hanging item come at once. With --control there is no outage first."""
from rig import *

BAD, RATE, SECONDS, BAD_SECONDS = (int(os.environ.get(name, usual)) for name, usual in dict(BAD=400, RATE=1, SECONDS=60, BAD_SECONDS=1).items())


async def run(cluster):
    shop = Shop(cluster)
    sell = lambda prefix: lambda n: shop.sell(f"{prefix}{n}", payment_token=f"tok_{prefix}{n}", lines=[{"sku": f"MUG-{n % 50}", "quantity": 1, "unit_price": 500}])
    await at_rate(5, 5, sell("early"))
    if not CONTROL:
        cluster.faults(cluster.warehouse, {"fault": "refuse"})
    await at_rate(3, 18, sell("outage"))
    cluster.faults(cluster.warehouse, {"fault": "hang", "operation": "reserve", "match": "HANGS"})
    back = time.time()
    while len(shop.took) < 0.9 * len(shop.placed):
        await at_rate(RATE, 1, sell(f"after{time.time():.0f}-"))
    say(f"The backlog has gone after {time.time() - back:.0f} s.")
    await at_rate(RATE, 5, sell("calm"))
    say(f"Sound orders take up to {shop.ages('calm')[-1]:.1f} s.")
    bad = asyncio.create_task(at_rate(BAD, BAD_SECONDS, lambda n: shop.sell(f"bad{n}", follow=False, payment_token=f"tok_bad{n}", lines=[{"sku": "HANGS", "quantity": 1, "unit_price": 500}])))
    await asyncio.sleep(1)
    sale = asyncio.create_task(at_rate(RATE, SECONDS, sell("sound")))
    while not sale.done():
        await asyncio.sleep(10)
        say(f"open {dict(collections.Counter(shop.status.values()))}, longest {shop.ages('sound')[-1]:.1f} s")
    await bad
    ages = shop.ages("sound")
    return ages[-1] > 5, f"{sum(age > 5 for age in ages)} of {len(ages)} sound orders took over 5 s, and the longest {ages[-1]:.1f} s"


def play():
    with Cluster(shards=1, nodes=1).up() as cluster:
        return asyncio.run(run(cluster))


main(play)
