#!/usr/bin/env python3
"""Orders, cancellations and refunds through ADAPTERS (2) adapters for DURATION (240) seconds, while PostgreSQL crashes, restarts, loses commits'
connections and fails over to its synchronous standby, and adapters and nodes are killed. --control has no faults."""
import os, random, signal, threading, time
from collections import Counter
from fake_stripe import FakeStripe, error
from parts import *
from rig import *

SECONDS, ADAPTERS = int(os.environ.get("DURATION", 240)), int(os.environ.get("ADAPTERS", 2))
RESTORES = os.environ.get("RESTORES")  # If set, all nodes are also restored to 6 s before their end.


def story(rig):
    stripe = FakeStripe(PORT + 13)
    stripe.delay = lambda step, intent: random.uniform(0.3, 2) if step == "confirm" else random.uniform(0.02, 0.5)
    pair = [Postgres(rig, PORT + 20)]
    pair.append(Postgres(rig, PORT + 21, pair[0]))
    database = Proxy(PORT + 12, PORT + 20)
    for n in range(ADAPTERS):
        if n == 0 and os.environ.get("MIXED"):  # The tables and one adapter are those of OLD_LARKSPUR.
            sys.modules["rig"].LARKSPUR = os.environ["OLD_LARKSPUR"]
        rig.adapter(stripe, f"adapter-{n}", PORT + 14 + n)
        sys.modules["rig"].LARKSPUR = LARKSPUR
    if os.environ.get("HTTP1"):  # Behind an HAProxy that speaks only HTTP/1.1.
        (rig.dir / "haproxy.cfg").write_text(
            "global\n maxconn 2000\nlisten payment\n mode http\n option disable-h2-upgrade\n option redispatch\n timeout connect 1s\n"
            f" timeout client 30s\n timeout server 30s\n bind 127.0.0.1:{PORT + 10}\n"
            + "".join(f" server a{n} 127.0.0.1:{PORT + 14 + n}\n" for n in range(ADAPTERS)))
        rig.start("haproxy", "haproxy", "-db", "-f", rig.dir / "haproxy.cfg")
    else:
        Proxy(PORT + 10, *range(PORT + 14, PORT + 14 + ADAPTERS))
    rig.simulator("warehouse")
    (rig.dir / "backup").mkdir()
    rig.cluster(3, "--retry-budget", "25s", *(["--backup", rig.dir / "backup"] if RESTORES else []))
    end, orders, cancelled, refunds, wrong, faults = time.time() + SECONDS, [], set(), {}, [], Counter()

    def insist(request):
        while (answer := request(random.randrange(3)))[0] in (0, 503):
            time.sleep(0.5)
        return answer

    def shopper(number):
        while time.time() < end:
            name, content = f"c{number}-{random.getrandbits(40)}", basket("cus_1/" + ("pm_empty" if random.random() < 0.1 else "pm_good"))
            status, order = insist(lambda n: call("POST", f"{rig.nodes[n]}/v1/customers/{name}/orders", content, STOREFRONT, {"Idempotency-Key": "k"}))
            orders.append(order)
            time.sleep(random.uniform(0, 2))
            if random.random() < 0.3 and insist(lambda n: call("POST", rig.path(order, n) + "/cancel", key=STOREFRONT))[0] == 202:
                cancelled.add(order["id"])
            other = random.choice(orders[-400:])
            before = {h["id"] for h in stripe.holds_of(other) if h["status"] == "requires_capture"}
            now = insist(lambda n: call("GET", rig.path(other, n), key=STOREFRONT))[1]
            if "hold" not in now:
                continue
            if now["hold"] == "none" and before & {h["id"] for h in stripe.holds_of(other) if h["status"] == "requires_capture"}:
                wrong.append(("denies a hold", now))
            if now["charge"] == "charged":
                key, amount = str(random.random()), random.choice([100, 700, None])
                status, made = insist(lambda n: refund(rig, other, key, amount, n))
                if status == 202:
                    refunds.setdefault(other["id"], set()).add(made["id"])

    def fail_over():
        pair[0].crash()
        if random.random() < 0.5:
            database.targets = [pair[1].port]
            time.sleep(2)
        pair[1].promote()
        database.targets = [pair[1].port]
        pair[:] = pair[1], Postgres(rig, pair[0].port, pair[1])

    def lose_standby_then_primary():
        pair[1].crash()
        time.sleep(2)
        pair[0].restart()  # Commits that the standby lacks become visible.
        time.sleep(5)
        pair[0].crash()
        rig.start_again(pair[1].name)
        pair[1].ready()
        pair[1].promote()
        database.targets = [pair[1].port]
        pair[:] = pair[1], Postgres(rig, pair[0].port, pair[1])

    def again(*names):
        for name in names:
            rig.kill(name)
        for name in names:
            rig.start_again(name)
        if names[0].startswith("adapter"):
            until(lambda: listening(PORT + 14 + int(names[0][-1])), "the adapter")
        else:
            rig.ready()

    kinds = {"failover": fail_over, "both": lose_standby_then_primary, "crash": lambda: pair[0].restart(),
             "restart": lambda: pair[0].restart(signal.SIGINT),
             "terminate": lambda: pair[0].sql("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name LIKE '%JDBC%'"),
             "adapter": lambda: again(f"adapter-{random.randrange(ADAPTERS)}"), "node": lambda: again(f"node-{random.randrange(3)}"),
             "all nodes": lambda: again("node-0", "node-1", "node-2")}

    def restore():
        before = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 6))
        for n in range(3):
            rig.kill(f"node-{n}")
        for n in range(3):
            shutil.rmtree(rig.dir / f"node-{n}")
            rig.run(LARKSPUR, "restore", "--from", rig.dir / "backup", "--data-dir", rig.dir / f"node-{n}", "--id", n, "--nodes", ",".join(rig.nodes),
                    "--cluster-secret", "secret-0123456789abcdef", "--before", before)
        for n in range(3):
            rig.start_again(f"node-{n}")
        rig.ready()
        until(lambda: operate(rig, "recover")[0] == 0, "recovery")
        time.sleep(15)

    if RESTORES:
        kinds = {name: kinds[name] for name in ("failover", "adapter")} | {"restore": lambda: time.sleep(10) or restore()}
    threads = [threading.Thread(target=shopper, args=(n,), daemon=True) for n in range(30)]
    for thread in threads:
        thread.start()
    if not CONTROL:
        # The driver prepares COMMIT once, so a later one is a bare Bind and Execute of under 50 bytes.
        database.fault = lambda data: (b"COMMIT\0" in data or data[:1] == b"B" and len(data) < 50) and random.random() < 0.015 and \
            random.choice(["before", "after"] * 8 + ["late"] * 3 + ["silent"]) or None
        stripe.fault = lambda step, intent: random.random() < 0.04 and random.choice(["drop", "lose", error(429, code="rate_limit"), error(503)]) or None
    turn = []
    while time.time() < end:
        time.sleep(random.uniform(4, 10))
        turn = turn or random.sample(list(kinds), len(kinds))
        if not CONTROL:
            faults[turn[-1]] += 1
            kinds[turn.pop()]()
    database.fault, stripe.fault = lambda data: None, lambda step, intent: None
    for thread in threads:
        thread.join(120)
    left = {order["id"]: order for order in orders}
    ends = Counter()

    def settled():
        for order in list(left.values()):
            if RESTORES and call("GET", rig.path(order), key=STOREFRONT)[0] == 404:  # K10, unless a provider had heard of it.
                del left[order["id"]]
                ends["lost"] += 1
                if stripe.holds_of(order) or order["id"] in cancelled:
                    wrong.append(("lost", order))
                continue
            now = left[order["id"]] = rig.read(order)
            if now["status"] == "stuck":
                call("POST", rig.path(order) + "/replay", key=OPERATOR)
            if not disagreements(stripe, now):
                del left[now["id"]]
                ends[now["status"]] += 1
                ends["replayed"] += now["replays"] > 0
                ends["with more holds than replays allow"] += len(stripe.holds_of(now)) > now["replays"] + 1
                if now["status"] == "cancelled" and not now["lines"]:  # K10: a restore has lost its basket.
                    cancelled.add(now["id"])
                    ends["cancelled without a basket"] += 1
                if (now["id"] in cancelled) != (now["status"] == "cancelled") or refunds.get(now["id"], set()) != {r["id"] for r in now.get("refunds", [])}:
                    wrong.append(("differs from its answers", now))
        return not left
    within(150, settled, 2)
    wrong += [(disagreements(stripe, now), now) for now in left.values()]
    print(dict(faults), dict(database.counts), dict(ends), len(stripe.refunds), "refunds", *wrong[:5], sep="\n")
    if wrong:
        print(operate(rig, "status")[1], pair[0].sql(f"SELECT * FROM keys WHERE order_id = '{wrong[0][1]['id']}'"))
    return bool(wrong), f"{len(wrong)} of {len(orders)} orders are wrong"


main(story)
