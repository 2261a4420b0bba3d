#!/usr/bin/env python3
"""The feed of three nodes on three brokers (three copies, min.insync.replicas=2) for DURATION (300) seconds, while brokers are killed,
stopped, frozen and wiped, partitions are added, and nodes are killed and frozen. --control has no faults."""
import os, random, shutil, signal, threading, time
from collections import Counter, defaultdict
from brokers import Brokers
from parts import operate, refund
from rig import *


def story(rig):
    kafka = Brokers(rig)
    kafka.topic("--create", "--partitions=6", "--replication-factor=3", "--config", "min.insync.replicas=2")
    rig.simulator("payment")
    rig.simulator("warehouse")
    rig.cluster(3, shards=12)
    (rig.dir / "producer").write_text(os.environ.get("PRODUCER", "linger.ms=10").replace(" ", "\n"))
    assert operate(rig, "settings", "feed=" + kafka.address, f"feed-properties={rig.dir}/producer")[0] == 0
    end, orders, faults, partitions = time.time() + int(os.environ.get("DURATION", 300)), [], Counter(), [6]

    def insist(request):
        while (answer := request(random.randrange(3)))[0] in (0, 503):
            time.sleep(0.3)
        return answer

    def shopper():
        while time.time() < end:
            name = f"c{random.getrandbits(50)}"
            order = insist(lambda n: call("POST", f"{rig.nodes[n]}/v1/customers/{name}/orders", basket(), STOREFRONT, {"Idempotency-Key": "k"}))[1]
            orders.append(order)
            if random.random() < 0.2:
                insist(lambda n: call("POST", rig.path(order, n) + "/cancel", key=STOREFRONT))
            if random.random() < 0.4:
                other = random.choice(orders)
                insist(lambda n: refund(rig, other, name, 10, n))
            time.sleep(0.15)

    def bounce(names, number=signal.SIGKILL, wipe=False):
        for name in names:
            rig.kill(name, number)
            if wipe:
                for folder in (rig.dir / name).glob("larkspur.orders-*"):
                    shutil.rmtree(folder)
        time.sleep(random.uniform(1, 12))
        for name in names:
            rig.start_again(name)
        time.sleep(8)

    def freeze(*names):
        for number in signal.SIGSTOP, signal.SIGCONT:
            for name in names:
                rig.processes[name].send_signal(number)
                time.sleep(1)
            time.sleep(random.uniform(10, 25) * (number == signal.SIGSTOP))

    def grow():
        partitions[0] += 1
        kafka.topic("--alter", f"--partitions={partitions[0]}")

    def brokers(count):
        return random.sample(["kafka-1", "kafka-2", "kafka-3"], count)
    node = lambda: f"node-{random.randrange(3)}"
    kinds = {"kill": lambda: bounce(brokers(1)), "stop": lambda: bounce(brokers(1), signal.SIGTERM), "kill two": lambda: bounce(brokers(2)),
             "grow, kill all": lambda: grow() or bounce(brokers(3)), "freeze": lambda: freeze(*brokers(1)),
             "freeze with node": lambda: freeze(*brokers(1), node()), "grow, kill with node": lambda: grow() or bounce(brokers(1) + [node()]),
             "wipe": lambda: until(lambda: not kafka.topic("--describe", "--under-replicated-partitions").strip(), "copies") and bounce(brokers(1), wipe=True)}
    threads = [threading.Thread(target=shopper, daemon=True) for _ in range(8)]
    for thread in threads:
        thread.start()
    turn = []
    while time.time() < end:
        time.sleep(random.uniform(3, 8))
        turn = turn or random.sample(list(kinds), len(kinds))
        for name, process in list(rig.processes.items()):
            if process.poll() is not None:
                print(name, "had exited:", rig.log(name)[-300:])
                rig.start_again(name)
        if not CONTROL:
            faults[turn[-1]] += 1
            kinds[turn.pop()]()
    for thread in threads:
        thread.join()
    rig.ready()
    time.sleep(45)
    print(operate(rig, "status")[1])
    events, wrong, by_order = kafka.events(), Counter(), defaultdict(list)
    for event in events:
        by_order[event["subject"]].append(event)
    for order in orders:
        now, firsts = rig.read(order), {}
        for event in by_order[order["id"]]:
            wrong["a repeat differs"] += firsts.setdefault(event["id"], event) | {"sent": 0} != event | {"sent": 0}
        types = Counter(event["type"][9:-3] for event in firsts.values())
        wanted = {"order.placed": 1, "order." + now["status"]: 1, "payment.captured": now["charge"] == "charged",
                  "refund.accepted": len(now.get("refunds", [])), "refund.paid": len(now.get("refunds", []))}
        wrong["missing"] += any(types[name] != count for name, count in wanted.items())
        wrong["out of order"] += [event["ordersequence"] for event in firsts.values()] != list(range(1, len(firsts) + 1))
        wrong["two partitions"] += len({event["partition"] for event in by_order[order["id"]]}) > 1
    print(dict(faults), Counter(line[25:200] for n in range(3) for line in rig.log(f"node-{n}").splitlines() if "eed" in line or "Exception" in line), sep="\n")
    return any(wrong.values()), f"{len(orders)} orders, {len(events)} records, {len({e['id'] for e in events})} events: {dict(wrong)}"


main(story)
