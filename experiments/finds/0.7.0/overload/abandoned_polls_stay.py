"""Long polls whose callers have hung up keep their places until their waits end, so a node refuses every other poll long after the crowd has gone.

A crowd keeps 70,400 polls open on each node for 25 s, and then closes its connections.
The first round is the control: its polls ask to wait for 1 s. Those of the second ask for 60 s. With --control only the first is played.
"""
import random
from crowd import *


async def refused_for(cluster, caller, done, wait):
    for process, _ in crowd(cluster, cluster.all, [f"{path}?after_version=999&wait={wait}" for path in done], 25, streams=2200):
        await asyncio.to_thread(process.wait)
    gone, last = time.time(), 0
    while True:
        seen = collections.Counter()

        async def poll(n):
            seen[(await caller.send(n % 3, "GET", random.choice(done) + "?after_version=999&wait=1s"))[0]] += 1
        await at_rate(30, 4, poll)
        say(f"wait={wait}: {time.time() - gone:.0f} s after the crowd's connections were closed", dict(seen), "heap, pause", [cluster.heap(n) for n in cluster.all])
        if set(seen) == {"ok"} or time.time() - gone > 90:
            return last
        last = round(time.time() - gone)


async def run(cluster):
    caller = Caller(cluster)
    done = await caller.place_many("d", 3000)
    await asyncio.sleep(3)
    if await refused_for(cluster, caller, done, "1s") > 10:
        raise SetUpFailed("the control was refused too")
    seconds = 0 if CONTROL else await refused_for(cluster, caller, done, "60s")
    return seconds > 10, f"polls were refused for {seconds} s after the crowd had gone"


def play():
    with Cluster().up() as cluster:
        return asyncio.run(run(cluster))


main(play)
