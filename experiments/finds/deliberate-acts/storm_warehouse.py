#!/usr/bin/env python3
"""Orders, cancellations, shipments and erasures through two warehouse adapters under FAULTS for STORM seconds, checked against both providers.

With --check-provider it runs that command beside the load. HOLD is the life of a hold in seconds.
"""
import itertools
import random
import uuid
from warehouse import *

FAULTS = os.environ.get("FAULTS", "kill,freeze,flaky,down,throttle,postgres,node").split(",")
FINAL = ("confirmed", "rejected", "cancelled")


def story(rig):
    warehouse = Warehouse()
    warehouse.stock["RARE"] = 40
    rig.postgres()
    rig.simulator("payment")
    call("PUT", rig.payment + "/sim/settings", {"hold_lifetime_s": int(os.environ.get("HOLD", 0))})
    adapters = {"adapter-0": PORT + 20, "adapter-1": PORT + 21}
    for name, port in adapters.items():
        start_adapter(rig, name, port)
    Proxy(PORT + 11, *adapters.values())
    (rig.dir / "backup").mkdir()
    rig.cluster(3, "--warehouse-key", PROVIDER, "--retry-budget", "12s", "--call-timeout", "3s", "--backup", rig.dir / "backup",
                *(["--backup-wait=true"] if "nodes-restored" in FAULTS else []))
    seen, cancelled, shipped, erased, wrong, stop = {}, set(), defaultdict(list), set(), defaultdict(list), threading.Event()
    without_basket = set()

    def post(path, body=None, key=STOREFRONT):
        headers = {"Idempotency-Key": str(uuid.uuid4())}
        for _ in range(200):
            status, answer = call("POST", random.choice(rig.nodes) + path, body, key, headers)
            if status not in (0, 503):
                break
            time.sleep(1)
        return status, answer

    def see(order):
        before = seen.get(order["id"], order)
        if order["version"] < before["version"] or before["status"] in FINAL and order["status"] != before["status"]:
            wrong["went back"].append((before, order))
        seen[order["id"]] = order

    def shopper():
        mine = []
        while not stop.wait(random.uniform(0, 1.5)):
            customer = f"/v1/customers/{quote(random.choice(['c', 'é ~|/', '😀' * 240]) + str(random.getrandbits(40)), safe='')}"
            content = basket(price=random.choice([0, 1999, 1999]))
            content["lines"][0]["sku"] = random.choice(["RARE"] + ["TEAPOT"] * 6)
            content["ship_to"] = SHIP_TO | {"postal_code": random.choice(["00000"] + ["12345"] * 6)}
            status, order = post(customer + "/orders", content)
            if status != 202:
                continue
            see(order)
            if not order["lines"] and order["status"] != "confirmed":  # A restore came before its first 202, so recovery may cancel it.
                without_basket.add(order["id"])
            mine.append((customer, f"{customer}/orders/{order['id']}"))
            time.sleep(random.choice([0, 0.02, 0.1, 0.3]))
            customer, path = random.choice([mine[-1], random.choice(mine[-8:])])
            status, order = call("GET", random.choice(rig.nodes) + path, key=STOREFRONT)
            if status == 404:
                wrong["denied"].append(path)
            if status != 200:
                continue
            see(order)
            if order["status"] not in FINAL and random.random() < 0.4:
                if post(path + "/cancel")[0] == 202:
                    cancelled.add(order["id"])
            elif order["status"] == "confirmed" and random.random() < 0.7:
                shipment = {"carrier": random.choice(["DHL", "ヤマト運輸 / x" * 6]), "tracking_number": uuid.uuid4().hex}
                if post(path + "/shipments", shipment)[0] == 202:
                    shipped[order["id"]].append(shipment["tracking_number"])
            elif order["status"] in FINAL and post(customer + "/erase", key=OPERATOR)[0] == 202:
                erased.add(order["id"])

    def recover():
        for _ in range(3):
            code, said = operate(rig, "recover", timeout=200)
            print("  recover:", code, said[-500:] if code else "", flush=True)
            if code == 0:
                break

    def inject(fault):
        name = random.choice(list(adapters))
        match fault:
            case "kill" | "node":
                name = name if fault == "kill" else f"node-{random.randrange(3)}"
                rig.kill(name)
                rig.start_again(name)
                rig.ready()
            case "freeze":
                rig.processes[name].send_signal(signal.SIGSTOP)
                time.sleep(random.uniform(3, 14))
                rig.processes[name].send_signal(signal.SIGCONT)
            case "postgres":
                rig.kill("postgres", signal.SIGQUIT)
                rig.start_again("postgres")
                time.sleep(2)
            case "flaky" | "down" | "throttle":
                warehouse.fault = lambda path, job: random.choice({"down": [503], "throttle": [429, None, None], "flaky":
                    [None] * 8 + [503, 429, "lose", ("late", random.uniform(0, 8)), ("slow", random.uniform(0, 10))]}[fault])
                time.sleep(random.uniform(8, 18))
                warehouse.fault = ordinary
            case "restored" | "restored-with-fences":
                dump(rig)
                inject(random.choice(["flaky", "none"]))
                time.sleep(3)
                for name in adapters:
                    rig.kill(name)
                load(rig)
                if fault == "restored-with-fences":
                    for name in adapters:
                        rig.start_again(name)
                    time.sleep(12)
                    for name in adapters:
                        rig.kill(name)
                time.sleep(8)
                rig.sql("DELETE FROM fences")
                rebuild_rows(rig, warehouse)
                for name, port in adapters.items():
                    start_adapter(rig, name, port)
                recover()
            case "nodes-restored":
                for number in range(3):
                    rig.kill(f"node-{number}")
                for number in range(3):
                    shutil.rmtree(rig.dir / f"node-{number}")
                    rig.run(LARKSPUR, "restore", "--from", rig.dir / "backup", "--data-dir", rig.dir / f"node-{number}", "--id", number,
                            "--nodes", ",".join(rig.nodes), "--cluster-secret", "secret-0123456789abcdef")
                for number in range(3):
                    rig.start_again(f"node-{number}")
                rig.ready()
                recover()
        for name in adapters:
            if rig.processes[name].poll() is not None:
                rig.start_again(name)

    warehouse.fault = ordinary = lambda path, job: ("slow", random.uniform(0, 0.08))
    shoppers = [threading.Thread(target=shopper, daemon=True) for _ in range(14)]
    [each.start() for each in shoppers]
    if "--check-provider" in sys.argv:
        rig.env["LARKSPUR_PROVIDER_KEY"] = PROVIDER
        done = rig.run(LARKSPUR, "check-provider", "warehouse", "--url", rig.warehouse, "--sku", "CHECKED", check=False)
        print(done.stdout, done.stderr, flush=True)
        if done.returncode or warehouse.stock["CHECKED"] != 10**9:
            wrong["check-provider"].append((done.returncode, warehouse.stock["CHECKED"]))
    faults = itertools.cycle(random.sample(FAULTS, len(FAULTS)))
    end = time.time() + int(os.environ.get("STORM", 150))
    while time.time() < end:
        fault = next(faults)
        print(time.strftime("%T"), fault, len(seen), flush=True)
        inject(fault)
        time.sleep(random.uniform(3, 8) + 10 * ("restored" in fault))
        if random.random() < 0.5:
            post("/v1/replays", {}, OPERATOR)
    stop.set()
    [each.join() for each in shoppers]

    def is_settled(order):
        return order["status"] in FINAL and not order.get("pending_changes") and (order["charge"] == "charged" or order["hold"] == "none" and order["charge"] == "uncharged")

    def settle():
        post("/v1/replays", {}, OPERATOR)
        post("/v1/replays", {"reason": "provider_refused"}, OPERATOR)
        [see(rig.read(order)) for order in list(seen.values()) if not is_settled(order)]
        return all(map(is_settled, seen.values())) and not any(
            warehouse.standing(id, "RESERVE") for id, order in seen.items() if order["status"] != "confirmed")
    within(120, settle, 3)
    paid = payments(rig.payment)
    for id in list(seen):
        see(order := rig.read(seen[id]))
        confirmed, booked = order["status"] == "confirmed", warehouse.standing(id, "BOOK")
        tests = {"unsettled": not is_settled(order), "reservations": len(warehouse.standing(id, "RESERVE")) != confirmed, "bookings": len(booked) != confirmed,
                 "two at once": any(job.get("second") for job in warehouse.of_order[id]),
                 "captures": sum(entry.get("result") == "captured" for entry in paid[id]) != (confirmed and order["total"] > 0),
                 "tracking": confirmed and booked and id not in erased and booked[0]["tracking_number"] != order["tracking_number"],
                 "cancellation": id not in cancelled | without_basket if order["status"] == "cancelled" else id in cancelled,
                 "erasure": id in erased and order.get("ship_to"),
                 "shipments": sorted(shipped[id]) != sorted(each["tracking_number"] for each in order.get("shipments", []))}
        for name in filter(tests.get, tests):
            wrong[name].append(({**order, "customer": "…"}, [(job["key"], job["state"]) for job in warehouse.of_order[id]],
                                rig.sql(f"SELECT key, state, verdict FROM keys WHERE order_id = '{id}' ORDER BY version") if len(wrong[name]) < 3 else ""))
    for name, cases in wrong.items():
        print(name, len(cases), *cases[:3], sep="\n  ")
    print(operate(rig, "status")[1], Counter(line[line.find("ERROR"):][:70] for name in rig.processes for line in rig.log(name).splitlines() if "ERROR" in line).most_common(8))
    return bool(wrong), f"{Counter(order['status'] for order in seen.values())}, {sum(map(len, shipped.values()))} shipments, {len(erased)} erasures, {len(without_basket)} without a basket, wrong: {list(wrong)}"


main(story)
