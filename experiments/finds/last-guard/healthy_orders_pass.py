#!/usr/bin/env python3
"""Nothing is forgotten here, so no call may be blocked, no fence dropped and no shard closed. Nodes and two adapters begin on OLD_LARKSPUR
(0.4.0), and are upgraded under load, which puts the adapters behind PgBouncer. Holds lapse and are renewed, orders get stuck and are
replayed, shards split, and adapters and nodes are killed. With --old-adapter one adapter stays on 0.4.0."""
import os
import random
import signal
import sys
import threading
import time
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "adapter-and-restore" / "adapter"))
import rig as launchers
from fake_stripe import FakeStripe, error
from parts import USER, Proxy, disagreements, operate, refund
from rig import LARKSPUR, OPERATOR, PORT, STOREFRONT, basket, call, listening, main, until, within


def story(rig):
    stripe, orders, done, lapsed, stormy = FakeStripe(PORT + 13), [], threading.Event(), Counter(), True
    stripe.delay = lambda step, intent: random.uniform(0, 0.3)

    def fault(step, intent):
        if step == "capture" and intent["payment_method"] == "pm_lapses" and intent["status"] == "requires_capture":
            lapsed[intent["metadata"]["larkspur_order"]] += 1
            if lapsed[intent["metadata"]["larkspur_order"]] <= 2:
                intent["status"] = "canceled"
        return stormy and random.random() < 0.04 and random.choice(["drop", "lose", error(429, code="rate_limit")]) or None

    def again(*names, upgrade=False):
        for name in names:
            rig.kill(name, signal.SIGTERM if upgrade else signal.SIGKILL)
        for name in names:
            command, env = rig.commands[name]
            if upgrade and env:
                env = {key: value.replace(f":{PORT + 12}/", f":{PORT + 16}/") for key, value in env.items()}
            rig.start(name, LARKSPUR if upgrade else command[0], *command[1:], env=env)
        until(lambda: listening(PORT + 14) and listening(PORT + 15), "the adapters")
        rig.ready()
        print(time.strftime("%T"), "upgraded" if upgrade else "killed", *names, len(orders), flush=True)
        time.sleep(3)

    def sell():
        while not done.wait(0.25):
            number, card = len(orders), random.choice(["good", "good", "lapses", "empty"])
            orders.append(rig.place(f"c{number % 40}", basket(f"cus_{number % 40}/pm_{card}"), f"k{number // 40}"))
            if random.random() < 0.15:
                call("POST", rig.path(orders[-1]) + "/cancel", key=STOREFRONT)
            refund(rig, random.choice(orders), "once", 300)

    def replay():
        left = []
        for order in list(orders):
            now = rig.read(order)
            if now["status"] == "stuck" or now["charge"] == "failed" or any(r["status"] == "pending" for r in now.get("refunds", [])):
                call("POST", rig.path(order) + "/replay", {}, OPERATOR)
            # A small refund whose request was lost waits for an operator.
            if wrong := set(disagreements(stripe, now)) - {"has a pending refund"}:
                left.append((wrong, now))
        return left

    stripe.fault = fault
    rig.postgres()
    (rig.dir / "users").write_text('"adapter" ""\n')
    (rig.dir / "pool.ini").write_text(
        f"[databases]\npostgres = host=127.0.0.1 port={PORT + 12}\n[pgbouncer]\nlisten_addr = 127.0.0.1\nlisten_port = {PORT + 16}\n"
        f"unix_socket_dir =\nauth_type = trust\nauth_file = {rig.dir}/users\npool_mode = transaction\n"
        "ignore_startup_parameters = extra_float_digits,options\nserver_lifetime = 5\n")
    rig.start("pool", *USER, "/usr/sbin/pgbouncer", rig.dir / "pool.ini")
    until(lambda: listening(PORT + 16), "PgBouncer", 10)
    rig.simulator("warehouse")
    launchers.LARKSPUR = os.environ["OLD_LARKSPUR"]
    for number in range(2):
        rig.adapter(stripe, f"adapter-{number}", PORT + 14 + number)
    Proxy(PORT + 10, PORT + 14, PORT + 15)
    rig.cluster(3, "--retry-budget", "10s", shards=2)
    seller = threading.Thread(target=sell, daemon=True)
    seller.start()
    time.sleep(12)
    replay()
    rig.kill("warehouse")
    time.sleep(18)
    rig.start_again("warehouse")
    for name in ["adapter-0", "node-1", "node-2", "node-0"] + ["adapter-1"] * ("--old-adapter" not in sys.argv):
        again(name, upgrade=True)
    replay()
    until(lambda: operate(rig, "settings", "cluster-version=5")[0] == 0, "cluster version 5")
    print(*operate(rig, "shards", "split", "--to", 4, timeout=150))
    for names in (["adapter-0"], ["node-1"], ["adapter-1"], ["node-0", "node-1", "node-2"], ["node-2"]):
        again(*names)
        replay()
    done.set()
    seller.join(60)
    stormy = False
    within(90, lambda: not replay(), 3)
    left, logs = replay(), "".join(rig.log(name) for name in rig.processes)
    alarms = {text: logs.count(text) for text in ("would duplicate", "drops its fences", "had lost", "is closed") if text in logs}
    print(*left[:3], operate(rig, "shards", "show")[1], *[line for line in logs.splitlines() if any(text in line for text in alarms)][:5], sep="\n")
    renewed = sum(len(stripe.holds_of(order)) > 1 for order in orders)
    return bool(left or alarms), f"{len(left)} of {len(orders)} orders are wrong, {renewed} were renewed, {len(stripe.refunds)} refunds; {alarms}"


main(story)
