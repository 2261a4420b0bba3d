"""Sends each order and change once, beside crowds on the same routes while nodes are paused, killed and drained. Then it reads every order.

A try that got not_executed must have left no trace, one that got 202 must be there, and an owner's read must never deny an accepted order.
With --control it files one accepted try of each kind as refused, to show that the check can fail.
"""
import random
from crowd import *

SECONDS = int(os.environ.get("SECONDS_OF_CROWD", 70))
EACH = 25 * SECONDS


async def faults(cluster):
    end = time.time() + SECONDS - 10
    while time.time() < end:
        await asyncio.sleep(random.uniform(4, 7))
        node, fault = random.choice(cluster.all), random.choice([0.4, 1.2, 2.5, 4, signal.SIGKILL, signal.SIGTERM])
        say("node", node, repr(fault))
        if isinstance(fault, signal.Signals):
            cluster.nodes[node].send_signal(fault)
            await asyncio.to_thread(cluster.nodes[node].wait)
            cluster.start(node)
        else:
            cluster.nodes[node].send_signal(signal.SIGSTOP)
            await asyncio.sleep(fault)
            cluster.nodes[node].send_signal(signal.SIGCONT)


async def run(cluster):
    caller, tries, wrong = Caller(cluster), [], []
    cluster.faults(cluster.payment, {"fault": "refuse", "operation": "authorize"})
    targets = {"replay": await caller.place_many("s", EACH)}

    async def stuck(path):
        while (await caller.insist("GET", path))["status"] != "stuck":
            await asyncio.sleep(1)
    await each(stuck, targets["replay"])
    cluster.faults(cluster.payment)
    await asyncio.sleep(5)
    done = await caller.place_many("d", 1000)
    targets |= {"refund": await caller.place_many("r", EACH), "cancel": await caller.place_many("x", EACH, **WAIT), "pass": await caller.place_many("p", EACH, **WAIT)}
    await asyncio.sleep(5)
    say("The orders are there.")
    accepted = []

    async def one(n):
        kind, node, h2 = ["order", "order", "order", "repeat", "replay", "refund", "cancel", "pass"][n % 8], random.choice(cluster.all), random.random() < 0.5
        if kind in ("order", "repeat"):
            path, key = random.choice(accepted)[:2] if kind == "repeat" and accepted else (f"/v1/customers/n{n}/orders", uuid7())
            outcome, answer = await caller.send(node, "POST", path, order(), key, h2=h2)
            if path.endswith(f"/n{n}/orders"):
                tries.append(("order", path, outcome))
                if outcome == "ok":
                    accepted.append((path, key, id_of(answer)))
                    seen, _ = await caller.send(random.choice(cluster.all), "GET", f"{path}/{id_of(answer)}", h2=h2)
                    tries.append(("owner's read", path, seen))
            else:
                tries.append(("repeat", path, outcome))
        elif targets[kind]:
            path = targets[kind].pop()
            ending, body = {"replay": ("/replay", b""), "refund": ("/refunds", b'{"amount":1}'), "cancel": ("/cancel", b""), "pass": ("/waits/fraud/pass", b"")}[kind]
            key = uuid7() if kind == "refund" or (kind == "replay" and n % 16 < 8) else None
            operator = kind == "replay" or random.random() < 0.3
            tries.append((kind, path, (await caller.send(node, "POST", path + ending, body, key, operator, h2))[0]))

    async def crowds():
        key = ["idempotency-key: " + uuid7()]
        for _ in range(SECONDS // 10):
            for node in cluster.all:
                if random.random() < 0.75:
                    endings = random.sample(["/cancel", "/waits/fraud/pass", "/replay", "/refunds", "order", ""], 3)
                    for ending in endings:
                        paths = [path.rsplit("/", 1)[0] if ending == "order" else path + ending for path in done]
                        crowd(cluster, [node], paths, 10, "POST" if ending else "GET", {"order": order(), "/refunds": b'{"amount":999999}'}.get(ending),
                              ending == "/replay", connections=16, headers=key)
            await asyncio.sleep(10)
    await asyncio.gather(at_rate(200, SECONDS, one), crowds(), faults(cluster))
    if cluster.dead():
        return True, f"nodes died: {cluster.dead()}"
    await asyncio.sleep(12)
    if CONTROL:
        tries += [(kind, path, "planted!") for kind, path in {kind: path for kind, path, outcome in tries if outcome == "ok"}.items()]
    effects = collections.Counter()

    async def check(entry):
        kind, path, outcome = entry
        took = None
        if kind in ("repeat", "owner's read"):
            bad = outcome.rstrip("!") not in ("ok", "none", "overloaded", "unavailable")
        else:
            found = await caller.insist("GET", path)
            took = {"order": lambda: len(found["orders"]), "replay": lambda: found["replays"], "refund": lambda: len(found["refunds"]),
                    "cancel": lambda: int(found["status"] != "pending" or bool(found.get("pending_changes"))),
                    "pass": lambda: int(found["status"] != "pending" or found["waits"][0]["state"] != "open" or bool(found.get("pending_changes")))}[kind]()
            bad = took != 1 if outcome == "ok" else took > (1 if outcome in ("none", "overloaded", "unavailable") else 0)
        effects[kind, outcome, took] += 1
        if bad:
            wrong.append(entry)
    await each(check, tries)
    for (kind, outcome, took), count in sorted(effects.items(), key=str):
        say(f"{kind:13} {outcome:14} effects {took}: {count}")
    return bool(wrong), f"{len(wrong)} wrong of {len(tries)} tries {wrong[:10]}"


def play():
    with Cluster(flags=["--retry-budget", "10s"]).up() as cluster:
        return asyncio.run(run(cluster))


main(play)
