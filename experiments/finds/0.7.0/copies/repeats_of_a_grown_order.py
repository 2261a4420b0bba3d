#!/usr/bin/env python3
"""A small order grows through its refunds. A crowd then repeats the request that placed it, while other customers place ordinary orders. Those
must be answered, and the nodes must live. --control has the crowd read the order instead, which gives the same answer.
The nodes have the heap of a 2 GiB machine, unless $HEAP is set and empty. The script needs a `ulimit -Hn` of 20,000."""
from rig import *

CALLERS, NODES, SECONDS = (int(os.environ.get(name, usual)) for name, usual in (("CALLERS", 18000), ("NODES", 3), ("SECONDS_OF_CROWD", 15)))
BODY = {"lines": [{"sku": "TEAPOT-1", "quantity": 2, "unit_price": 1999}], "currency": "USD", "payment_token": "tok_123", "ship_to": ADDRESS}


async def crowd(data, counts):
    links = []
    for first in range(0, CALLERS, 100):
        links += await asyncio.gather(*(asyncio.open_connection("127.0.0.1", PORT + n % NODES, limit=1 << 20) for n in range(100)))
    end = time.time() + SECONDS

    async def caller(link):
        try:
            while time.time() < end:
                status, head, body = await asyncio.wait_for(exchange(link, data), 10)
                counts[status] += 1
                counts["MB"] += len(body) / 1e6
                if status == 503:
                    await asyncio.sleep(int(head.split(b"retry-after:")[1].split()[0]))
        except (OSError, asyncio.TimeoutError, asyncio.IncompleteReadError) as error:
            counts[type(error).__name__] += 1
        link[1].transport.abort()
    await asyncio.gather(*map(caller, links))
    return time.time() - end + SECONDS


def story(c):
    c.options["backup"] = None
    c.begin()
    key = uuid7()
    order = c.accepted("grown", key)
    c.reach(order, charge="charged")
    parallel(lambda n: c.act("refunds", order, {"amount": 1, "reason": secrets.token_hex(100), "metadata": {"note": secrets.token_hex(200)}}, uuid7()), range(100), 4)
    time.sleep(2)
    say("the request has", len(json.dumps(BODY)), "bytes, and the order", len(json.dumps(c.read(order)[1])))
    data = request(c, "GET", c.path("grown", order["id"])) if CONTROL else request(c, "POST", c.path("grown"), BODY, key)
    counts, others, over = collections.Counter(), [], threading.Event()

    def shop():
        while not over.wait(0.2):
            began = time.time()
            others.append((c.place("other%d" % len(others), uuid7(), node=len(others) % NODES, seconds=0)[0], time.time() - began))
    thread = threading.Thread(target=shop, daemon=True)
    thread.start()
    took = asyncio.run(crowd(data, counts))
    over.set(), thread.join()
    say("the crowd got", dict(counts))
    say("other customers got", dict(collections.Counter(status for status, _ in others)), "in at most %.1f s" % max(seconds for _, seconds in others))
    silent = lambda: [node for node in range(NODES) if call(PORT + node, "GET", "/livez", timeout=2)[0] != 200]
    until(lambda: not silent() or len(c.running()) < NODES, 20)
    for node in range(NODES):
        say("node", node, [line[25:200] for line in c.log(node).splitlines() if "WARN" in line or "ERROR" in line or "Memory" in line][-5:])
    if silent():
        return "nodes %s don't answer after the crowd; exit codes: %s" % (silent(), [c.processes[node].poll() for node in range(NODES)])
    failed = sum(status != 202 for status, _ in others)
    if counts["MB"] / took > 4 * 4 or failed:
        return "one customer got %.0f MB a second, where the limit is 4, and %d of %d orders of others failed" % (counts["MB"] / took, failed, len(others))


main(story, founders=NODES, shards=2, heap=os.environ.get("HEAP", "-Xms819m -Xmx819m"))
