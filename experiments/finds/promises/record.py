#!/usr/bin/env python3
"""Runs one cluster under load and faults, and writes every request, answer, fault and ledger line to OUT/record.jsonl.gz.

Usage: record.py SCENARIO SEED SECONDS OUT [--control]. It uses 100 ports from FIRST_PORT. FAULTS=a,b replaces the scenario's faults.
"""
import collections, datetime, gzip, itertools, random, urllib.parse
from asyncio import gather, sleep, to_thread as thread
from time import time as now
from base import *

ORDINARY = "kill freeze cut wipe"
SCENARIOS = {  # nodes, faults in a shuffled cycle, options
    "faults": (4, ORDINARY + " all term old deaf repair drain two stores split split", dict(shards=2, repair_after="12s")),
    "wait": (3, ORDINARY + " split all stores restore restore", dict(shards=2, backup_wait=True)),
    "lossy": (3, ORDINARY + " split restore before copies before", dict(shards=2)),
    "services": (4, ORDINARY + " all deaf restore before", dict(shards=2, service_nodes="intake=0+1+2,payment=1+2+3,stock=0+2+3,shipping=0+1+3")),
    "limit": (3, ORDINARY, dict(shards=2, backlog_limit=600, retry_budget="15m")),
}
SCENARIO, SEED, SECONDS, OUT = sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), Path(sys.argv[4])
RATE, BUDGET, UNITS = float(os.environ.get("RATE", 25 if SCENARIO == "limit" else 9)), 8, 12
R, serial = random.Random(f"{SCENARIO}{SEED}"), itertools.count(1)
orders, tasks, undecided, asked, loading = [], set(), {}, [], True
idle, trouble, deaf, returned, noted_returns = collections.defaultdict(list), {}, set(), [], set()
iso = lambda t: datetime.datetime.fromtimestamp(t, datetime.UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")
when = lambda text: datetime.datetime.fromisoformat(text).timestamp()
orders_of = lambda customer: f"/v1/customers/{urllib.parse.quote(customer, safe='')}/orders"
BROKEN = (OSError, EOFError, TimeoutError)


def note(kind, **fields):
    event = {"kind": kind, "t0": now(), "t1": now()} | fields
    LOG.write(json.dumps(event) + "\n")
    return event


def spawn(work):
    def done(task):
        tasks.discard(task)
        if not task.cancelled() and task.exception():
            traceback.print_exception(task.exception())
            note("harness", what=repr(task.exception()))
    tasks.add(task := asyncio.ensure_future(work))
    task.add_done_callback(done)


# HTTP, and the relay between the nodes and each simulator.

async def message(reader):
    first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().split("\r\n")[:-2]
    head = {name.lower(): value.strip() for name, value in (line.split(":", 1) for line in lines)}
    assert "transfer-encoding" not in head
    return first, head, await reader.readexactly(int(head.get("content-length", 0)))


async def exchange(port, first, head, data):
    while idle[port] and idle[port][-1][0].at_eof():
        idle[port].pop()[1].close()
    reader, writer = link = idle[port].pop() if idle[port] else await asyncio.open_connection("127.0.0.1", port)
    try:
        head = head | {"host": f"127.0.0.1:{port}", "content-length": len(data)}
        writer.write("\r\n".join([first, *(f"{k}: {v}" for k, v in head.items()), "", ""]).encode() + data)
        first, head, data = await message(reader)
    except BaseException:
        writer.close()
        raise
    writer.close() if head.get("connection") == "close" else idle[port].append(link)
    return int(first.split()[1]), head, data


def relay(sim):
    """Turns down or delays single customers' calls, cuts single nodes off, and lists the refunds that the bank has sent back."""
    async def answer(first, head, data):
        operation, body, key = first.split()[1].split("?")[0].split("/")[-1], json.loads(data or "{}"), head.get("idempotency-key")
        while head.get("authorization") in deaf:
            await sleep(.1)
        if operation == "returned-refunds":
            cursor = int(first.split()[1].partition("cursor=")[2] or 0)
            return 200, {}, json.dumps({"refunds": returned[cursor:], "cursor": str(len(returned))}).encode()
        what, end = trouble.get(body.get("customer"), {}).get("note" if "reason" in body else operation, (0, 0))
        if loading and now() < end:
            if what < 100:
                passed.add(key)
                await sleep(what)
            elif key not in passed or not key:
                return what, {}, json.dumps({"error": "turned down"} | ({"not_executed": key} if key else {})).encode()
        passed.add(key)
        reply = await asyncio.wait_for(exchange(sim.port, first, {k: v for k, v in head.items() if k not in ("connection", "upgrade", "http2-settings")}, data), 4)
        if operation == "refund" and data and body["amount"] == 13 and b'"refunded"' in reply[2] and now() < RETURNS_END and body["refund"] not in noted_returns:
            noted_returns.add(body["refund"])
            returned.append({k: body[k] for k in ("order", "customer", "refund")})
            note("returned", **returned[-1])
        return reply

    async def serve(reader, writer):
        try:
            while not (request := await message(reader))[0].startswith("PRI"):
                status, head, data = await answer(*request)
                head = head | {"content-type": "application/json", "content-length": len(data)}
                writer.write("\r\n".join([f"HTTP/1.1 {status} X", *(f"{k}: {v}" for k, v in head.items()), "", ""]).encode() + data)
            writer.write(b"HTTP/1.1 505 X\r\ncontent-length: 0\r\nconnection: close\r\n\r\n")
        except (*BROKEN, asyncio.CancelledError):
            pass
        writer.close()
    passed = set()
    return serve


# The clients.

async def send(kind, path, body=None, key=None, token=None, **about):
    node, t0 = R.choice(RIG.nodes), now()
    head = {"authorization": "Bearer " + (SHOP if kind in ("place", "refunds", "shipments", "list") else OPERATOR)}
    head |= {k: v for k, v in (("idempotency-key", key), ("fencing-token", token), ("content-type", None if body is None else "application/json")) if v is not None}
    try:
        first = f"{'GET' if kind in ('read', 'list', 'export', 'get') else 'POST'} {path} HTTP/1.1"
        status, head, data = await asyncio.wait_for(exchange(node.port, first, head, b"" if body is None else json.dumps(body).encode()), R.choice([3, 3, 16]))
    except BROKEN:
        status, head, data = 0, {}, b""
    return note(kind, t0=t0, node=node.place, path=path, body=body, key=key, token=token, status=status, answer=json.loads(data or "{}"),
                replayed="idempotent-replayed" in head, new_token=head.get("fencing-token"), **about)


def decided(e):
    return e["status"] not in (0, 503) and e["answer"].get("code") != "stale_token" or e["answer"].get("code") in ("backlog_full", "storage_full", "order_unknown")


async def ask(kind, path, body=None, key=None, token=None, tries=5, **about):
    """Resends until there is a decision. A try that is held up, as in a proxy, follows some refusals."""
    for _ in range(tries):
        e = await send(kind, path, body, key, token, **about)
        if decided(e):
            break
        if e["new_token"]:
            token = e["new_token"]
        else:
            await sleep(R.uniform(.1, 1.2))
    if key and e["answer"].get("code") in ("backlog_full", "not_charged", "not_confirmed", "capture_not_failed") and R.random() < .5:
        async def late():
            await sleep(R.uniform(1, 30) if loading else 0)
            if loading:
                await send(kind, path, body, key, token, late=e["t0"], **about)
        spawn(late())
    return e


async def keyed(kind, path, body, key, **about):
    """Sends the request, at times twice at once. Whatever it leaves undecided is sent again at the end."""
    token = R.choice([None, "0"])

    async def again(tries=5):
        undecided[key] = again
        e = await ask(kind, path, body, key, token, tries, **about)
        if decided(e):
            undecided.pop(key, None)
        if e["status"] == 202:
            asked.append(again)
            if kind == "place":
                orders.append((about["customer"], e["answer"]["id"]))
        return e
    return (await gather(*[again() for _ in range(R.choice([1, 1, 1, 2]))]))[0]


async def place():
    n = next(serial)
    customer = f"regular|{R.randrange(4)}" if R.random() < .05 else R.choice(orders[-300:])[0] if orders and R.random() < .35 else f"c{n}{R.choice(['', ' é'])}"
    if R.random() < .3 and not CONTROL and SCENARIO != "limit" and "|" not in customer:
        trouble[customer] = {operation: (R.choice([400, 400, 400, 503, .5, 1.5, 3, 9, 20]), now() + R.choice([2, 10, 25]))
                             for operation in R.sample("authorize reserve book capture capture void release unbook refund note lookup".split(), R.randint(1, 2))}
    body = {"lines": [{"sku": R.choice(["POT"] * 9 + [f"RARE{len(orders) // 400 % 20}"]), "quantity": R.randint(1, 2), "unit_price": 1000 + n}], "currency": "USD", "metadata": {"n": str(n)},
            "payment_token": R.choice(["tok_"] * 14 + ["tok_decline", "tok_norefund"]) + str(n),
            "ship_to": {"name": f"Name{n}x", "line1": "1 High Street", "city": "Springfield", "postal_code": R.choice(["12345"] * 11 + ["00000"]), "country": "US"}}
    if R.random() < .3 and SCENARIO != "limit":
        body["adjustments"] = [{"kind": "discount", "amount": -R.choice([7, 90, body["lines"][0]["quantity"] * (1000 + n)])}]
    key = R.choice([f"k{n}", str(uuid.UUID(int=int(now() * 1000) << 80 | 7 << 76 | 2 << 62 | R.getrandbits(60)))])
    e = await keyed("place", orders_of(customer), body, key, customer=customer)
    if e["status"] == 202:
        order = customer, e["answer"]["id"]
        await R.choice([read, read, listing])(order)
        for pause in R.sample([0, .03, .1, .5, 2, 6, 12, 20], R.randint(0, 3)):
            await sleep(pause)
            if loading:
                await visit(order)
        if R.random() < .05 and loading:
            await send("place", orders_of(customer), body | {"currency": "EUR"}, key, customer=customer)


async def read(order, tries=2, query="", **about):
    path = f"/v1/orders/{order[1]}" if R.random() < .2 and not query else f"{orders_of(order[0])}/{order[1]}{query}"
    return await ask("read", path, tries=tries, customer=order[0], order=order[1], **about)


async def walk(kind, path, tries=3, **about):
    t0, ids, cursor = now(), [], ""
    while (e := await ask(kind, path + cursor, tries=tries, **about))["status"] == 200:
        ids += [(v["customer"], v["id"], v["accepted_at"]) for v in e["answer"]["orders"]]
        if not e["answer"]["next_cursor"]:
            return note("walk", t0=t0, ids=ids, **about)
        cursor = "&cursor=" + urllib.parse.quote(e["answer"]["next_cursor"])


async def listing(order, tries=3):
    await walk("list", f"{orders_of(order[0])}?limit={R.choice([9, 50] if '|' in order[0] else [1, 2, 50])}", tries, customer=order[0])


async def export(span=None):
    span = span or [start := round(R.uniform(START, now())), start + 10]
    return await walk("export", f"/v1/orders?accepted_from={iso(span[0])}&accepted_before={iso(span[1])}&limit=100", 8, span=span)


async def change(order, kind):
    n, customer = next(serial), order[0]
    if kind == "erase":
        return await ask("erase", orders_of(customer)[:-6] + "erase", tries=3, customer=customer)
    body = {"card": {"payment_token": R.choice(["tok_", "tok_", "tok_decline"] if loading else ["tok_"]) + str(n)},
            "refunds": R.choice([{}, *({"amount": a} for a in (13, 50, 333, 700, 1500))]), "shipments": {"carrier": "C" * R.choice([3, 64]), "tracking_number": f"T{n}"}}.get(kind)
    kind = "replay" if kind == "card" else kind
    return await keyed(kind, f"{orders_of(customer)}/{order[1]}/{kind}", body, f"a{n}", customer=customer, order=order[1])


async def visit(order=None):
    if not orders:
        return
    order = order or R.choice(orders[-R.choice([30, 300, 1000, 10 ** 6]):])
    if (e := await read(order))["status"] != 200 or SCENARIO == "limit" or not loading:
        return
    v = e["answer"]
    kinds = ("card card replay dismiss" if v["charge"] == "failed" else "refunds refunds refunds shipments shipments erase" if v["status"] == "confirmed"
             else "dismiss replay cancel erase" if v["status"] in FINAL else "cancel replay replay" if v["status"] == "stuck" else "cancel replay refunds shipments card").split()
    await gather(*[change(order, R.choice(kinds)) for _ in range(R.choice([0, 1, 1, 2, 3]))],
                 *[read(order, 1, f"?after_version={v['version']}&wait=2s")] if R.random() < .3 else [])
    await R.choice([read, listing])(order)


async def resend():
    if asked:
        await R.choice(asked[-R.choice([100, 1000, 10 ** 6]):])(3)


async def letters():
    e = await ask("get", "/v1/dead-letters?limit=100")
    return next((x for k, x in e["answer"].items() if "letters" in k), [])


async def operate():
    if R.random() < .15:
        return await ask("job", "/v1/" + R.choice(["replays", "replays", "cancellations"]), {}, f"j{next(serial)}")
    some = await letters()
    await gather(*[visit((l["customer"], l["order"])) for l in R.sample(some, min(3, len(some)))])


async def every(rate, work):
    while loading:
        if len(tasks) < 1500:
            spawn(work())
        await sleep(R.expovariate(rate))


# The faults.

async def ready():
    for node in RIG.nodes:
        if not await thread(until, lambda: not node.running() or node.ready(), 70) or not node.running():
            raise RuntimeError(f"{node.name} is not ready: {call(node.port, 'GET', '/readyz')[1]} {node.log.read_text()[-500:]}")


async def command(*words):
    done = await thread(subprocess.run, [RIG.launcher, *map(str, words)], capture_output=True, text=True, timeout=90,
                        env=os.environ | {"LARKSPUR_JAVA_OPTS": "-XX:TieredStopAtLevel=1 -Xmx512m"})
    note("command", what=words[0], code=done.returncode, said=done.stdout + done.stderr)
    return done


def copy(node):
    shutil.rmtree(f"{node.dir}.copy", ignore_errors=True)
    subprocess.run(["cp", "-a", "--sparse=always", node.dir, f"{node.dir}.copy"], check=True)


def put_back(node):
    node.wipe()
    os.rename(f"{node.dir}.copy", node.dir)


async def restore(kind, dice):
    """`kept` in its note is the time up to which the restored state is certain."""
    global restoring
    nodes = RIG.nodes
    if kind == "copies":
        kept = now()
        await gather(*[thread(n.stop) for n in nodes])
        await gather(*[thread(copy, n) for n in nodes])
        [n.start() for n in nodes]
        await ready()
    await sleep(dice.uniform(3, 9))
    t0, before = now(), max(START + 4, now() - dice.choice([3, 8, 20, 45]))
    [n.signal(signal.SIGKILL) for n in nodes]
    [n.kill() for n in nodes]
    dead = recovering = now()
    if kind == "copies":
        [put_back(n) for n in nodes]
        results = await gather(*[command("restore", "--data-dir", n.dir) for n in nodes])
    else:
        [n.wipe() for n in nodes]
        more = ["--before", iso(before)] * (kind == "before") + ["--service-nodes", RIG.options.get("service-nodes")] * ("service-nodes" in RIG.options)
        results = await gather(*[command("restore", "--json", "--from", RIG.options["backup"], "--data-dir", n.dir, "--id", n.place, "--nodes", len(nodes),
                                         "--cluster-secret", SECRET, *more) for n in nodes])
    if failed := [r for r in results if r.returncode]:
        raise RuntimeError("restore failed: " + failed[0].stdout + failed[0].stderr)
    if kind != "copies":
        kept = min(when(t) for r in results for t in json.loads(r.stdout.splitlines()[-1])["reached"].values())
    say(f"  back by {t0 - kept:.1f} s")
    [n.start() for n in nodes]
    try:
        await ready()
        recover = lambda: command("recover", "--url", ",".join(n.url for n in nodes), "--operator-key", OPERATOR)
        recovering = now()
        first, victim, interrupted, pause = asyncio.ensure_future(recover()), dice.choice(nodes), dice.random() < .3, dice.uniform(1, 3)
        if interrupted:
            await sleep(pause)
            victim.kill(), victim.start()
        await asyncio.wait([first], timeout=4)
        restoring = True  # A recovery needs both providers.
        trouble.clear() if not first.done() else None
        if (await first).returncode and (await ready() or (last := await recover()).returncode):
            raise RuntimeError("recover failed: " + last.stdout + last.stderr)
    finally:
        restoring = False
        note("restore", what=kind, t0=t0, dead=dead, recovering=recovering, kept=kept, whole=kind == "restore" and "backup-wait" in RIG.options)


async def fault(kind, dice):
    (node, other), span, t0 = dice.sample(RIG.nodes, 2), dice.choice([.5, 2, 4, 7]), now()
    say(kind, node.name, span, f"({len(orders)} orders)")
    if kind in ("kill", "term", "wipe", "two", "all", "repair", "old"):
        nodes = RIG.nodes if kind == "all" else [node, other] if kind == "two" else [node]
        if kind == "old":
            node.kill(), await thread(copy, node), node.start(), await ready(), await sleep(2)
        if kind in ("wipe", "old"):  # The lost disk then holds writes that one peer lacks.
            other.signal(signal.SIGSTOP), await sleep(dice.choice([0, .4, 2]))
        await gather(*[thread(n.stop if kind == "term" else n.kill) for n in nodes])
        node.wipe() if kind == "wipe" else put_back(node) if kind == "old" else None
        other.signal(signal.SIGCONT)
        await sleep(15 if kind == "repair" else span / 2)
        [n.start() for n in nodes]
    elif kind == "freeze":
        node.signal(signal.SIGSTOP), await sleep(span), node.signal(signal.SIGCONT)
    elif kind == "cut":
        out = [[node.place, n.place] for n in RIG.nodes if n is not node]
        back = [pair[::-1] for pair in out]
        RIG.cut(dice.choice([out + back, out + back, out, back, out[:1] + back[:1]])), await sleep(span + 1), RIG.cut([])
    elif kind == "deaf":
        deaf.add("Bearer " + node.options["payment-key"]), await sleep(span + 3), deaf.clear()
    elif kind == "stores":
        store = RIG.options[dice.choice(["archive", "backup"])]
        os.rename(store, f"{store}.away"), await sleep(span + 2), os.rename(f"{store}.away", store)
    elif kind == "split":
        count = (await ask("get", "/v1/shards", tries=20))["answer"]["count"]
        await ask("admin", "/v1/shards/split", {"to": count + 2})
        await sleep(dice.uniform(0, 3))
        await fault(dice.choice(["kill", "freeze", "cut"] + [k for k in FAULTS if k in ("restore", "before")][:1]), dice)
    elif kind == "drain":
        await ask("admin", f"/v1/nodes/{node.place}/drain"), await sleep(dice.uniform(0, 2))
        await fault(dice.choice(["kill", "freeze", "cut"]), dice)
        await ask("admin", f"/v1/nodes/{node.place}/resume", tries=20)
    else:
        await restore(kind, dice)
    await ready()
    note("fault", what=kind, node=node.place, t0=t0)


async def break_nodes():
    dice = random.Random(f"nodes{SCENARIO}{SEED}")
    kinds = dice.sample(FAULTS[:-1], len(FAULTS) - 1)
    kinds.insert(-2, FAULTS[-1])  # The last one comes third, so that a slow machine gets to it.
    await sleep(5)
    while not await sleep(dice.uniform(1.5, 5)) and now() < START + SECONDS - 8:
        kinds = kinds or dice.sample(FAULTS, len(FAULTS))
        CONTROL or await fault(kinds.pop(), dice)
    await sleep(5)


def calm(sim):
    sim.faults()
    operations = "authorize capture void refund" if sim is RIG.payment else "reserve book release unbook"
    sim.settings(latency_ms={op: {"p50": 20, "p99": 300} for op in operations.split()}, key_lifetime_s=2, hold_lifetime_s=604800, capacity=None, page_size=60,
                 guard=SCENARIO != "faults" and SEED % 2 == 0)  # The last guard would hide a node's second call.


async def break_providers():
    dice, kinds = random.Random(f"providers{SCENARIO}{SEED}"), []
    while not await sleep(dice.uniform(5, 12)) and loading and not CONTROL:
        kinds = kinds or dice.sample("outage long one mixed mixed slow holds capacity crash".split(), 9)
        kind, sim, span, rules, t0 = kinds.pop(), dice.choice([RIG.payment, RIG.warehouse]), dice.uniform(2, 7), [], now()
        how = dice.choice("refuse refuse hang reset lose_reply late".split())
        if kind in ("outage", "long"):
            rules, span = [{"fault": how}], span + BUDGET * (kind == "long")
        elif kind == "one":
            rules, span = [{"fault": how, "operation": dice.choice(["authorize", "capture", "void", "refund"] if sim is RIG.payment else ["reserve", "book", "unbook"])}], span * 2
        elif kind == "mixed":
            rules = [{"fault": f, "share": .04} for f in "refuse hang reset lose_reply garbage late saved_error slow".split()]
        elif kind == "slow":
            rules = [{"fault": "slow", "share": .5, "delay_ms": dice.choice([800, 1900, 3500])}]
        while restoring:
            await sleep(.2)
        if kind == "holds":
            sim, span = RIG.payment, span + 12
            await thread(sim.settings, hold_lifetime_s=7)
        elif kind == "capacity":
            await thread(sim.settings, capacity=15)
        say("provider:", kind, sim.name, rules[:1], round(span))
        sim.kill() if kind == "crash" else await thread(sim.faults, *rules)
        end = now() + span
        while now() < end and loading and not restoring:
            await sleep(.2)
        if kind == "crash":
            await thread(until, sim.start().ready, 60, sim.name)
        await thread(calm, sim)
        note("provider", what=kind, provider=sim.name, rules=rules, t0=t0)


async def outage():
    await sleep(SECONDS - 15)
    note("outage", t0=START, limit=RIG.options["backlog-limit"])
    await thread(RIG.payment.faults)


async def some_at_a_time(work, items):
    room = asyncio.Semaphore(24)
    async def one(item):
        async with room:
            return await work(item)
    return await gather(*map(one, items))


async def settle():
    """With every fault lifted, gets a decision on each key, replays as an operator would, and reads everything."""
    if tasks:
        await asyncio.wait(tasks, timeout=8)
    [task.cancel() for task in list(tasks) if "sleep" in repr(task.get_coro().cr_await)]
    await some_at_a_time(lambda again: again(3), list(undecided.values()))
    end, quiet = now() + 85, 0
    while now() < end and quiet < 3:
        await ask("job", "/v1/replays", {}, f"j{next(serial)}")
        await sleep(2)
        await gather(*[change((l["customer"], l["order"]), "card") for l in await letters() if "declined" in l["error"] or "token" in l["error"]])
        backlog = (await ask("get", "/v1/cluster"))["answer"].get("backlog", {})
        quiet = quiet + 1 if not tasks and all(backlog.get(k) == 0 for k in ("moving", "stuck", "finishing", "dead_letters")) else 0
    everything = await export([0, now() + 999])
    left = sorted({*orders, *((c, id) for c, id, _ in (everything or {}).get("ids", []))})
    await some_at_a_time(listing, {c: (c,) for c, _ in left}.values())
    last = {}
    while left:
        answers = await some_at_a_time(lambda order: read(order, 4, last=True), left)
        last |= {e["order"]: e["answer"] for e in answers if e["status"] == 200}
        left = [o for o, e in zip(left, answers) if now() < end and (not decided(e) or e["answer"].get("pending_changes") or any(r["status"] == "pending" for r in e["answer"].get("refunds", [])))]
        await sleep(2 if left else 0)
    def owed():  # The backlog's counts leave out undos at the warehouse, which may still be backing off.
        lines = RIG.warehouse.ledger()
        undone = {seq for l in lines for seq in l.get("undone", [])}
        return {(l["contents"]["customer"], l["order"]) for l in lines if l["executed"] and l["operation"] in ("reserve", "book") and l["seq"] not in undone} & unconfirmed
    unconfirmed = {(v["customer"], v["id"]) for v in last.values() if v["status"] != "confirmed" and "dismissed" not in str(v["history"])}
    await thread(until, lambda: not owed(), max(0, end - now()), None, 3)
    note("settled", backlog=backlog, units=UNITS, free={f"RARE{i}": call(RIG.warehouse.port, "GET", f"/sim/stock/RARE{i}")[1]["units"] for i in range(20)})


async def main():
    global loading, restoring, START, RETURNS_END
    servers, restoring = [], False
    for sim in RIG.payment, RIG.warehouse:
        servers.append(await asyncio.start_server(relay(sim), "127.0.0.1", sim.port + 2, backlog=2048))
        sim.url = f"http://127.0.0.1:{sim.port + 2}"
    await thread(RIG.up)
    calm(RIG.payment), calm(RIG.warehouse)
    [RIG.warehouse.put(f"stock/RARE{i}", {"units": UNITS}) for i in range(20)]
    based = lambda: all(n["backup"]["groups_without_base"] == 0 for n in RIG.ask("GET", "/v1/cluster")[1]["nodes"])
    await thread(until, lambda: based() and not time.sleep(3) and based(), 60, "a full backup")
    if SCENARIO == "limit":
        RIG.payment.faults({"fault": "refuse"})
    START, RETURNS_END = now(), now() + SECONDS - 90
    note("start", scenario=SCENARIO, seed=SEED, budget=900 if SCENARIO == "limit" else BUDGET)
    loops = [asyncio.ensure_future(w) for w in (outage() if SCENARIO == "limit" else break_providers(), every(RATE, place), every(RATE, visit),
                                                every(RATE / 2, resend), every(1, operate), every(.2, export))]
    try:
        await break_nodes()
        loading = False
        await gather(*loops)
        say("settling")
        await asyncio.wait_for(settle(), 125)
    except Exception as error:
        traceback.print_exc()
        note("stalled", what=repr(error))
    loading = False
    [task.cancel() for task in [*tasks, *loops]]
    for sim in RIG.payment, RIG.warehouse:
        sim.running() or until(sim.start().ready, 30)
        for line in sim.ledger():
            note("call", provider=sim.name, t0=when(line["received_at"]), t1=when(line["executed_at"]), line=line)


def script(folder):
    global RIG, LOG, FAULTS
    nodes, faults, options = SCENARIOS[SCENARIO]
    FAULTS = os.environ.get("FAULTS", faults).replace(",", " ").split()
    OUT.mkdir(parents=True, exist_ok=True)
    [(folder / name).mkdir(mode=0o700) for name in ("archive", "backup")]
    RIG = Rig(folder, nodes, cables=True, **dict(retry_budget=f"{BUDGET}s", call_timeout="2s", archive=folder / "archive", archive_after=f"{(4, 15, 40)[SEED % 3]}s",
                                                 backup=folder / "backup", erase_within="60s") | options)
    for node in RIG.nodes:
        node.options |= {"payment-key": f"provider_key_of_node_{node.place}", "warehouse-key": f"provider_key_of_node_{node.place}"}
    try:
        with gzip.open(OUT / "record.jsonl.gz", "wt", compresslevel=1) as LOG:
            asyncio.run(main())
    finally:
        [shutil.copy(log, OUT) for log in folder.glob("*.log")]


run(script)
