"""Adds a client that remembers what it was told to the rig of ../keys-and-erasure."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../keys-and-erasure"))
from stores import *


class Shop:
    def __init__(self, c):
        self.c, self.orders, self.erased, self.wrong, self.seen = c, [], {}, [], collections.Counter()
        self.random = random.Random(option("seed", "1"))

    def body(self, who):
        return dict(ship_to=dict(ADDRESS, line1="STREET-%s-END" % who))

    def change(self, o, what, key):
        body = {"amount": 7} if what == "refunds" else {"carrier": "DHL", "tracking_number": key}
        return self.c.insist("POST", self.c.path(o["customer"], o["id"]) + "/" + what, body, key, seconds=10)[0]

    def trade(self, name, new=6, rest=4):
        """Places orders, refunds and ships some of those that can be read, and erases a customer."""
        c, dice = self.c, self.random
        regulars = sorted({o["customer"] for o in self.orders} - set(self.erased))
        for who in ["%s-%d" % (name, n) for n in range(new)] + dice.sample(regulars, min(2, len(regulars))):
            self.orders.append(dict(c.accepted(who, name, **self.body(who)), key=name, refunds=[], shipments=[]))
        c.charged([o for o in self.orders if o["key"] == name])
        for o in dice.sample(self.orders, 5):
            what = dice.choice(["refunds", "refunds", "shipments"])
            if c.read(o, seconds=0)[0] == 200 and self.change(o, what, name) == 202:
                o[what].append(name)
        for who in dice.sample(regulars, min(1, len(regulars))):
            self.erased[who] = erase(c, who, seconds=5)[0]
            say("The erasure of", who, "got", self.erased[who])
        time.sleep(rest)

    def check(self, when, whole=True):
        """Unless the archive is whole, 503 is a right answer."""
        c, seen = self.c, collections.Counter()
        for o in self.orders:
            told = 7 * len(o["refunds"]), len(o["shipments"]), o["customer"] not in self.erased, True
            status, page = c.insist("GET", c.path(o["customer"]), seconds=20 * (whole and not self.wrong))
            # A page is cut short while the archive can't be read.
            listed = 503 if page.get("next_cursor") else status, next((x for x in page.get("orders", []) if x["id"] == o["id"]), {})
            for how, (status, b) in (("read", c.read(o, seconds=whole)), ("list", listed)):
                seen[how, status] += 1
                got = b.get("amount_refunded"), len(b.get("shipments") or []), "STREET" in json.dumps(b), bool(b.get("lines"))
                if o["customer"] == option("watch", ""):
                    say(" ", how, o["key"], status, b.get("code"), got, o["shipments"])
                # An erasure that got no 202 may have reached some of the orders.
                if self.erased.get(o["customer"], 202) != 202:
                    told = told[:2] + got[2:3] + told[3:]
                if (status, got) != (200, told) and (whole or status != 503):
                    self.wrong.append((when, how, o["customer"], status, got, told))
        self.seen += seen
        say(when, dict(seen), "wrong:", len(self.wrong), self.wrong[-3:])

    def repeat_all(self):
        for o in self.orders:
            status, again = self.c.place(o["customer"], o["key"], seconds=1, **self.body(o["customer"]))
            if status // 100 == 2 and again["id"] != o["id"]:
                self.wrong.append(("a key made a second order", o["customer"]))
            if self.c.read(o, seconds=0)[0] == 200:
                for key in o["refunds"]:
                    self.change(o, "refunds", key)
        time.sleep(2)

    def verdict(self):
        done = collections.Counter(row.get("operation") for row in self.c.ledger() if row.get("executed"))
        due = len(self.orders), sum(len(o["refunds"]) for o in self.orders)
        say("Orders and refunds:", due, "The ledger:", dict(done), "Answers:", dict(self.seen), "Erasures:", list(self.erased.values()))
        if (done["capture"], done["refund"]) != due:
            self.wrong.append("the ledger differs")
        return str(self.wrong[:8]) if self.wrong else None


def parts_of(c, shard):
    return glob.glob(c.backup + "/*/orders-%s/**/part-*" % shard, recursive=True)


def await_backup(c, shards):
    until(lambda: all(parts_of(c, shard) for shard in range(shards)), 40, "the bases")
    time.sleep(5)
