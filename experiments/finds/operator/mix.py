#!/usr/bin/env python3
"""Not a find. Previews, jobs and export cursors across splits, kills, an upgrade and interrupted restores, with five regions and `backup-wait`.

Usage: mix.py SEED ROUNDS [--service-nodes] [--earlier]. LARKSPUR_OLD may name 0.4.0, to begin with. --earlier restores to random earlier times.
Its "job" flag also fires after a restore that lowers `done`, or takes a stuck order back to pending (K20).
"""
import random, threading
from rig import *

dice, APART, EARLIER = random.Random(int(sys.argv[1])), "--service-nodes" in sys.argv, "--earlier" in sys.argv
FINAL = ("confirmed", "rejected", "cancelled")


def story(c):
    c.options.update({"backup": c.backup, "backup-wait": "true", "archive": c.archive, "archive-after": "2s", "erase-within": "1m"})
    if APART:
        c.options["service-nodes"] = "payment=0+1+2,shipping=0+1+2"
    c.regions("payment", 0, 1, 2)
    c.regions("warehouse", 0, 1)
    c.launcher = os.environ.get("LARKSPUR_OLD", LARKSPUR)
    c.begin()
    placed, seen, broken, moments = {}, {}, [], []

    def flag(*words):
        say("BROKEN", *words)
        broken.append(words[0])

    def page(cursor, limit):
        status, body = c.insist("GET", "/v1/orders?limit=%d&cursor=%s" % (limit, cursor), node=dice.randrange(3), seconds=60)
        if status != 200:
            raise SetupFailed("export: %s %s %s" % (status, body, c.operate("status", check=False)[1]))
        return body["orders"], body["next_cursor"]

    def rest(orders=(), cursor=""):
        orders = list(orders)
        while cursor is not None:
            more, cursor = page(cursor, dice.choice((3, 17, 1000)))
            orders += more
        return orders

    def everything():
        found = {order["id"]: order for order in rest()}
        for name, order in found.items():
            was = seen.get(name, order)
            if order["version"] < was["version"] or (was["status"] in FINAL and order["status"] != was["status"]) \
                    or order["amount_refunded"] < was["amount_refunded"] or len(order["shipments"]) < len(was["shipments"]) \
                    or order["accepted_at"] != was["accepted_at"] or not (EARLIER or order["lines"]):
                flag("went back", was, order)
        seen.update(found)
        return found

    def place(count):
        made = []
        for _ in range(count):
            customer, key = "c%d" % dice.randrange(200), secrets.token_hex(8)
            body = dice.choice([{}] * 5 + [{"payment_token": "tok_decline"}, {"ship_to": dict(ADDRESS, postal_code="00000")},
                                           {"lines": [{"sku": "GIFT", "quantity": 1, "unit_price": 0}]}])
            made.append(c.accepted(customer, key, seconds=60, **body)["id"])
            placed[made[-1]] = (customer, key, body)
        return made

    def quiet():
        def test():
            found = everything()
            return all(order["status"] in FINAL + ("stuck",) and order["charge"] != "charging" for order in found.values()) and found
        return until(test, 120, "the orders to rest")

    def park(count):
        provider, operation = dice.choice((("payment", "authorize"), ("warehouse", "reserve"), ("warehouse", "book")))
        c.faults(provider, {"fault": dice.choice(("refuse", "reset")), "operation": operation})
        place(count)
        stuck = {name for name, order in quiet().items() if order["status"] == "stuck"}
        c.faults(provider)
        return stuck

    def power_cut():
        c.kill()
        c.start(0, 1, 2)
        c.ready(0, 1, 2)

    def split():
        count = c.insist("GET", "/v1/shards")[1]["count"]
        c.insist("POST", "/v1/shards/split", {"to": count + 2})
        time.sleep(dice.random() * 2.5)

    def roll():
        old, c.launcher = c.launcher != LARKSPUR, LARKSPUR
        for node in range(3):
            c.stop(node)
            c.start(node)
            c.ready(node)
        if old:
            say(c.operate("settings", "cluster-version=5", check=False)[0])

    def restore():
        c.kill()
        c.restore(*(("--before", dice.choice(moments)) if EARLIER else ()))
        c.start(0, 1, 2)
        c.ready(0, 1, 2)
        if dice.random() < 0.6:
            c.insist("POST", "/v1/recovery", {})
            wanted = dice.choice(("fencing", "listing", "deciding", "open"))
            end = time.time() + 6
            while time.time() < end and wanted not in [shard["phase"] for shard in c.ask("GET", "/v1/recovery")[1].get("shards", [])]:
                pass
            power_cut()
        say(" ".join(c.operate("recover")[1].splitlines()[-4:])[:150])

    for number in range(int(sys.argv[2])):
        place(15)
        for order in dice.sample([order for order in quiet().values() if order["charge"] == "charged"], 3):
            path = c.path(order["customer"], order["id"])
            c.insist("POST", path + "/refunds", {"amount": 7}, secrets.token_hex(8))
            c.insist("POST", path + "/shipments", {"carrier": "DHL", "tracking_number": secrets.token_hex(4)}, secrets.token_hex(8))
        for _ in range(10):
            c.insist("POST", "/v1/customers/c%d/erase" % dice.randrange(200))
        jobs = dice.choice(("/v1/replays", "/v1/cancellations"))
        previewed = park(25)
        moments.append(now())
        preview = c.insist("POST", jobs + "?dry_run=true", {})[1]
        others = park(10) - previewed
        before = everything()
        first, cursor = page("", dice.randrange(1, len(before)))
        moments.append(now())
        start = lambda: c.insist("POST", jobs, {"preview": preview["preview"]}, "job-%d" % number, seconds=60)[1]
        steps = [dice.choice([power_cut, roll, restore, restore] + ([] if APART else [split] * 3)) for _ in range(2)] + [start]
        dice.shuffle(steps)
        say("Round", number, jobs, [step.__name__ for step in steps])
        for step in steps:
            step()
        job = until(lambda: (job := start()).get("state") != "running" and job, 90, "the job")
        counts = collections.Counter(order["id"] for order in rest(first, cursor))
        after = quiet()
        taken = {name for name in previewed | others if name in after and after[name]["status"] != "stuck"}
        say({name: job.get(name) for name in ("state", "matched", "done", "refused", "missing_shards")}, "previewed", len(previewed), "taken", len(taken),
            "orders", len(after), "shards", c.insist("GET", "/v1/shards")[1]["count"])
        if max(counts.values()) > 1 or (not EARLIER and set(counts) != set(placed)):
            flag("export", len(counts), len(placed))
        if not EARLIER and (taken != previewed or job["done"] != len(previewed) or job["state"] != "finished"):
            flag("job", len(taken - previewed), [(after[name]["replays"], after[name]["reason"]) for name in previewed - taken])
        for provider, result in (("payment", "captured"), ("warehouse", "booked"), ("warehouse", "reserved")):
            for name, count in c.effects(result, provider).items():
                if count > 1 or name not in after or (result == "captured" and after[name]["charge"] != "charged"):
                    flag(result, name, count, after.get(name))
        for name, count in c.effects("refunded").items():
            if name in after and after[name]["amount_refunded"] != 7 * count:
                flag("refunds", count, after[name])
    for name in everything():
        customer, key, body = placed[name]
        if c.accepted(customer, key, **body)["id"] != name:
            flag("key", seen[name])
    return ", ".join(sorted(set(broken)))


main(story, shards=2, retry_budget="2s")
