#!/usr/bin/env python3
"""Callers send large requests of every kind for one customer and hang up, while nodes are frozen in turn. Others refund a large order under keys
of their own. Afterwards each kind of request must be served, and the refunds must match their answers. --control freezes no node."""
import random
from rig import *

PAD = "X-Pad: %s\r\n" % ("x" * 12000)


def story(c):
    c.begin()
    wait = [{"name": "w", "before": "payment", "timeout": "1h", "then": "cancel"}]
    waiting = [c.accepted("ada", lines=large_lines(300), waits=wait) for _ in range(6)]
    paid = [c.accepted("ada", lines=large_lines(300)) for _ in range(3)]
    [c.reach(order, charge="charged") for order in paid]
    path, own, big = c.path("ada", waiting[0]["id"]), c.operator, {"lines": large_lines(300), "currency": "USD", "payment_token": "tok_1", "ship_to": ADDRESS, "waits": wait}
    key = uuid7()
    kinds = [request(c, *words, more=PAD) for words in [
        ("POST", c.path("ada"), big, key), ("POST", c.path("ada"), dict(big, odd=1), key), ("GET", path), ("GET", path + "?wait=2s&after_version=99999"),
        ("GET", c.path("ada")), ("POST", path + "/cancel"), ("POST", c.path("ada", waiting[1]["id"]) + "/cancel", None, None, own),
        ("POST", c.path("ada", waiting[2]["id"]) + "/waits/w/pass"), ("POST", path + "/replay", None, None, own), ("POST", path + "/dismiss", None, None, own),
        ("POST", path + "/waits/payment/wake"), ("GET", "/v1/orders/" + waiting[0]["id"]), ("GET", "/v1/topology"), ("POST", "/v1/customers/ada/erase", None, None, own),
        *(("GET", "/v1/" + name, None, None, own) for name in ("waits", "refunds?status=failed", "health", "cluster", "dead-letters", "nodes", "actions", "settings",
                                                                  "orders?accepted_from=2020-01-01T00:00:00Z&accepted_before=" + now()))]]
    counts, refunds = collections.Counter(), {}

    async def once(node, data, patience):
        link = None
        try:
            link = await asyncio.wait_for(asyncio.open_connection("127.0.0.1", PORT + node, limit=1 << 20), 2)
            return await asyncio.wait_for(exchange(link, data), patience)
        except (OSError, asyncio.TimeoutError, asyncio.IncompleteReadError):
            return 0, b"", b"{}"
        finally:
            link and link[1].transport.abort()

    async def storm(end):
        async def rude():
            while time.time() < end:
                counts[(await once(random.randrange(3), random.choice(kinds), random.choice([0.001, 0.02, 0.3, 2])))[0]] += 1

        async def clerk():
            while time.time() < end and len(refunds) < 280:
                order, mark = random.choice(paid), secrets.token_hex(8)
                status, _, body = await once(random.randrange(3), request(c, "POST", c.path("ada", order["id"]) + "/refunds", {"amount": 1, "reason": mark}, uuid7()), 6)
                refunds[mark] = "made" if status == 202 else "none" if status // 100 == 4 or json.loads(body).get("not_executed") else "undecided"
                await asyncio.sleep(0.3)

        async def freezer():
            while time.time() < end and not CONTROL:
                await asyncio.sleep(4)
                process = c.processes[random.randrange(3)]
                process.send_signal(signal.SIGSTOP)
                await asyncio.sleep(random.choice([1, 3, 6]))
                process.send_signal(signal.SIGCONT)
        await asyncio.gather(freezer(), *(rude() for _ in range(100)), *(clerk() for _ in range(4)))
    asyncio.run(storm(time.time() + 70))
    say("the storm got", dict(counts), "and the refunds", dict(collections.Counter(refunds.values())))
    c.ready(), time.sleep(12)
    shown = [refund.get("reason") for order in paid for refund in c.read(order)[1].get("refunds", [])]
    wrong = [(mark, answer) for mark, answer in refunds.items() if shown.count(mark) not in {"made": [1], "none": [0], "undecided": [0, 1]}[answer]]
    for node in range(3):
        for data in kinds:
            if not until(lambda: asyncio.run(once(node, data, 5))[0] not in (0, 500, 503), 6):
                wrong.append((node, data[:90], asyncio.run(once(node, data, 5))[2][:200]))

    async def room(node):
        """Long polls show how much of the customer's share is free."""
        return sum(status == 200 for status, _, _ in await asyncio.gather(*(once(node, poll, 15) for _ in range(1500))))
    small = c.accepted("ada", waits=wait)
    poll = request(c, "GET", c.path("ada", small["id"]) + "?wait=4s&after_version=99999", more=PAD)
    used = [asyncio.run(room(node)) for node in range(3)]
    c.stop(), c.start(), c.ready()
    fresh = [asyncio.run(room(node)) for node in range(3)]
    say("long polls that fit after the storm:", used, "and after a restart:", fresh)
    if wrong or any(a < b * 0.97 for a, b in zip(used, fresh)):
        return str(wrong[:5]) if wrong else "a share has shrunk"


main(story)
