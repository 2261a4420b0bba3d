#!/usr/bin/env python3
"""Orders are sealed or archived, customers are erased, and the operator restores, splits, changes the secret, moves the backup and replaces disks, in
an order that SEED gives. Every answer must be right, and `erase-within` after each round no file of a node or of the archive may hold erased data.
The cuts are scaled down. It needs `zstd`.

usage: erasure_storm.py SEED ROUNDS [--archive]"""
import random, re
from rig import *

SEED, ROUNDS = int(sys.argv[1]), int(sys.argv[2])
MARK = re.compile(rb"[G-Zg-z]{14}")


def story(c):
    chance, orders, wrong, count = random.Random(SEED), [], [], [2]
    if "--archive" in sys.argv:
        c.options.update({"archive": c.archive, "archive-after": "40s"})
    c.begin()
    c.backed_up()

    def mark():
        return "".join(secrets.choice("GHJKLMNPQRSTUVWXYZghjkmnpqrstuvwxyz") for _ in range(14))

    def place(number):
        def one(_):
            marks, key = [mark(), mark(), mark()], uuid7()
            body = dict(ship_to=dict(ADDRESS, name=marks[0]), private_metadata={"a": marks[1]}, payment_token="tok_" + marks[2])
            order = c.accepted("c%d" % random.randrange(150), key, **body)
            c.watch(order, lambda view: view["charge"] == "charged" and not view.get("awaits_dispatch"), 60)
            return dict(order, marks=marks, key=key, body=body, gone=False, refunded=0)
        orders.extend(parallel(one, range(number), 8))

    def change():
        for order in chance.sample(orders, 15):
            order["refunded"] += 1
            c.must("refunds", order, {"amount": 1}, key=uuid7(), seconds=60)
            c.watch(order, lambda view: view["amount_refunded"] == order["refunded"])
        for customer in {order["customer"] for order in chance.sample(orders, 6)}:
            answer = until(lambda: c.insist("POST", "/v1/customers/%s/erase" % customer)[0] == 202, 90, "an erasure")
            for order in orders:
                order["gone"] |= order["customer"] == customer

    def holders():
        erased, found = {each.encode() for order in orders if order["gone"] for each in order["marks"]}, []
        for folder in [c.data(node) for node in range(3)] + [c.archive]:
            for where, _, names in os.walk(folder):
                for path in (os.path.join(where, name) for name in names):
                    try:
                        data = subprocess.run(["zstd", "-dc", path], capture_output=True).stdout if path.endswith(".zst") else open(path, "rb").read().rstrip(b"\0")
                    except OSError:
                        continue
                    if any(each in data for each in erased):
                        found.append(os.path.relpath(path, c.dir))
        return found

    def check():
        def one(order):
            status, view = c.read(order, random.randrange(3), seconds=40)
            text = json.dumps(view)
            if status != 200 or view["charge"] != "charged" or view["amount_refunded"] != order["refunded"] or not view["lines"] or view["total"] != 3998 \
                    or any((each in text) == order["gone"] for each in order["marks"][:2]):
                wrong.append("%s, erased %s, refunded %s: %s %s" % (order["id"], order["gone"], order["refunded"], status, text[:700]))
            if random.random() < 0.2:
                status, view = c.place(order["customer"], order["key"], **order["body"])
                if view.get("id") != order["id"] and not (order["gone"] and view.get("code") == "key_reused"):
                    wrong.append("a repeat of %s: %s %s" % (order["id"], status, str(view)[:300]))
        parallel(one, orders, 6)

    def restore(*more):
        c.backed_up()
        moment = now()
        time.sleep(1.5)
        change()
        c.kill()
        c.restore("--before", moment, *more)
        c.recover("--replay")
        count[0] = len(c.insist("GET", "/v1/topology")[1]["shards"])

    def restore_early():
        restore("--open-early")

    def folder_copies():
        c.stop()
        for node in range(3):
            subprocess.run(["cp", "-aL", "--sparse=always", c.data(node), c.data(node) + ".copy"], check=True)
        c.start(), c.ready(), change(), c.kill(), c.empty(0, 1, 2)
        for node in range(3):
            os.rename(c.data(node) + ".copy", c.data(node))
            c.run("restore", "--data-dir", c.data(node))
        c.recover("--replay")

    def split():
        count[0] += 1
        c.operate("shards", "split", "--to", str(count[0]))
        until(lambda: len(c.insist("GET", "/v1/topology")[1]["shards"]) == count[0], 90, "a split")

    def new_disk():
        node = chance.randrange(3)
        c.kill(node), c.empty(node), c.start(node), c.ready()

    def away():
        node = chance.randrange(1, 3)
        c.kill(node), change(), place(100), c.start(node), c.ready()

    def new_secret():
        c.stop()
        c.options["old-cluster-secret"] = ",".join(filter(None, [c.options.get("old-cluster-secret"), c.options["cluster-secret"]]))
        c.options["cluster-secret"] = secrets.token_hex(24)
        c.start(), c.ready()

    def move_backup():
        c.backup = c.options["backup"] = c.folder("other" if c.backup.endswith("backup") else "backup")
        c.operate("settings", "backup=" + c.backup)
        time.sleep(6)

    steps = [restore, restore_early, folder_copies, split, new_disk, away, new_secret, move_backup]
    for number in range(ROUNDS):
        place(300)
        time.sleep(chance.choice([0, 30]))
        change()
        say("round", number, "begins with", len(c.sealed(0)), "sealed files on node 0, and erased data in", len(holders()), "files")
        for step in [chance.choice(steps[3:]), chance.choice(steps[:3]), chance.choice(steps)]:
            say(step.__name__)
            step()
        began = time.time()
        check()
        time.sleep(max(0, began + 65 - time.time()))
        left = holders()
        say(len(orders), "orders,", len(wrong), "wrong. Files with erased data:", left, c.operate("status")[1].split("\n\n")[0])
        if wrong or left:
            return str((wrong + left)[:4])


main(story, erase_within="1m", backup_keep="90s", java="-Dlarkspur.cutBytes=32768")
