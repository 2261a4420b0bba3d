#!/usr/bin/env python3
"""Rolls 0.4.0 forward, back and forward again, and raises the cluster version, while clerks place, cancel, refund, ship, replay and erase.
The providers stay 0.4.0's simulators and have outages, and 0.4.0's Java client shops too. Then the backup is restored by this build, and by
0.4.0 to before the raise, as docs/deploy.md#going-back says, and that cluster is upgraded again.

--rough also wipes disks and splits shards while the releases are mixed. --apart gives payment nodes of its own. --short has no restores."""
import random
from shop import *

ROUGH, APART, SHORT = ("--" + name in sys.argv for name in ("rough", "apart", "short"))


def clerk(shop, number, closing):
    own, customers = [], 0
    while not closing.wait(0.2):
        dice = random.random()
        if dice < 0.17 or not own:
            kind = random.choice(["plain"] * 5 + ["decline", "sold_out", "free", "norefund", "sticks", "undeliverable"])
            content = basket(kind, 0 if kind == "free" else 1999, metadata={"note": "private"})
            if kind == "undeliverable":
                content["ship_to"] = ADDRESS | {"postal_code": "00000"}
            customers += random.random() < 0.5
            order = Order(kind, 0, content, f"key-{len(own)}-{dice}", f"clerk{number}-{customers}")
            if shop.check(shop.place(order), "an order was not accepted"):
                own.append(order)
                if random.random() < 0.2:
                    shop.act(order, "cancel")
            continue
        order = random.choice(own[-random.choice([4, 12, 1000]):])
        if dice < 0.32:
            amount = random.choice([100, 700, 2500, None])
            answer = shop.refund(order, f"refund-{amount}", amount)
        elif dice < 0.42:
            answer = shop.ship(order, f"parcel-{random.randrange(3)}")
        elif dice < 0.45:
            answer = shop.erase(order)
        elif shop.read(order)["status"] == "stuck":
            answer = shop.act(order, random.choice(["cancel", "replay"]))
        else:
            continue
        shop.check(answer[0] in (202, 409), f"a change got {answer[0]}", order, dice, answer[1])
        shop.read(order)


def weather(shop, closing):
    sticks = [{"fault": "refuse", "operation": "book", "match": "sticks"}]
    while not closing.is_set():
        operation = random.choice(["authorize", "capture", "void", "refund", "reserve", "book"])
        for rules, seconds in (sticks, 9), (sticks + [{"fault": random.choice(["refuse", "garbage", "slow", "saved_error"]), "operation": operation}], 3):
            shop.simulators("faults", rules)
            closing.wait(seconds)
    shop.simulators("faults", [])


def story(shop):
    def judge(when):
        shop.settle(shop.orders, meanwhile=lambda order: order.seen["status"] == "stuck" and shop.act(order, "replay"))
        shop.compare(when)

    def step(program, node, number=signal.SIGTERM, wipe=False):
        if wipe and ROUGH:
            shop.stop(node, signal.SIGKILL)
            shutil.rmtree(shop.dir / f"data/node-{node}")
            shop.up(program)
        else:
            shop.roll(program, node, number=number)
        say("node", node, "runs", "this build" if program == NEW else "0.4.0", "with", len(shop.orders), "orders")
        time.sleep(4)

    shop.up(OLD, "--port", PORT, "--shards", 3, "--retry-budget", "8s", "--backup", shop.top / "backup", "--archive", shop.top / "archive",
            "--archive-after", "3s", "--erase-within", "60s", *["--nodes", 6, "--service-nodes", "payment=3+4+5"] * APART)
    call("PUT", PORT + 199, "/sim/stock/sold_out-", {"units": 0})
    library = next(path for path in Path(OLD).parent.glob("**/lib") if any(path.glob("*client*.jar")))
    client = subprocess.Popen(["java", "-Xmx256m", "-XX:TieredStopAtLevel=1", "-cp", library / "*", Path(__file__).with_name("OldShop.java"),
                               f"http://127.0.0.1:{PORT}"], env=shop.env | {"STOREFRONT_KEY": shop.about["storefront_key"]},
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    closing = threading.Event()
    with ThreadPoolExecutor(11) as pool:
        work = [pool.submit(clerk, shop, number, closing) for number in range(10)] + [pool.submit(weather, shop, closing)]
        try:
            time.sleep(20)
            for shards, program, number in (4, NEW, signal.SIGTERM), (5, OLD, signal.SIGKILL), (6, NEW, signal.SIGTERM):
                for place, node in enumerate(random.sample(range(shop.nodes), shop.nodes)):
                    step(program, node, number, wipe=place == (program == NEW))
                    if ROUGH and place == shards % 2:
                        shop.run(program, "shards", "split", "--to", shards)
                time.sleep(8)
            early = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 3))
            shop.run(NEW, "settings", "cluster-version=5")
            time.sleep(10)
            step(NEW, 0, signal.SIGKILL)
        finally:
            closing.set()
    [done.result() for done in work]
    text = client.communicate("", timeout=120)[0]
    say("0.4.0's client:", text.strip()[-900:])
    shop.check(client.returncode == 0 and "WRONG" not in text, "0.4.0's client")
    judge("after the raise")
    for program, options in [(NEW, []), (OLD, ["--before", early])] * (not SHORT):
        shop.run(NEW, "down")
        shop.run(program, "restore", "--from", shop.top / "backup", *options)
        shop.up(program)
        shop.restored, shop.has_old_bugs = True, program == OLD
        say("".join(shop.run(program, "recover", "--json").split())[:300])
        for order in shop.orders:
            order.erased &= program == NEW
        judge(f"after a restore {options}")
    if not SHORT:
        shop.roll(NEW)
        shop.has_old_bugs = False
        shop.run(NEW, "settings", "cluster-version=5")
        judge("after another upgrade")
    print(shop.run(NEW, "status"))


main(story)
