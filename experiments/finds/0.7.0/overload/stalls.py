"""Places orders at a steady rate with no crowd, from the moment that the cluster is ready. It pauses one node or all, restarts one, and counts the answers."""
from crowd import *

RATE = int(os.environ.get("RATE", 3000))


async def run(cluster):
    caller, refused = Caller(cluster), 0

    async def span(name, seconds, nodes=(), pause=0):
        seen = collections.Counter()

        async def place(n):
            seen[(await caller.send(n % 3, "POST", f"/v1/customers/c{secrets.token_hex(5)}/orders", order(), uuid7(), h2=True, timeout=5))[0]] += 1

        async def stall():
            await asyncio.sleep(1.5)
            for sent, lasts in (signal.SIGSTOP, pause), (signal.SIGCONT, 0):
                for node in nodes:
                    cluster.nodes[node].send_signal(sent)
                await asyncio.sleep(lasts)
        for node in cluster.all:
            await caller.send(node, "GET", "/livez", h2=True)
        await asyncio.gather(at_rate(RATE, seconds, place, most_open=30000), stall())
        say(name, dict(seen))
        return seen.total() - seen["ok"]
    for name in "cold start", "next":
        refused += await span(name, 4)
    for pause in 0.3, 0.8, 1.5:
        refused += await span(f"node 1 paused for {pause} s", 6, [1], pause)
        refused += await span(f"all paused for {pause} s", 6, cluster.all, pause)
    cluster.nodes[2].kill()
    cluster.nodes[2].wait()
    cluster.start(2)
    while cluster.ask(cluster.url(2) + "/healthz")[0] != 200:
        await asyncio.sleep(0.05)
    for name in "node 2 has restarted and is healthy", "next", "next":
        refused += await span(name, 4)
    return refused > 0, f"{refused} orders got no 202"


def play():
    with Cluster().up() as cluster:
        return asyncio.run(run(cluster))


main(play)
