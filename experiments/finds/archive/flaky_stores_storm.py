#!/usr/bin/env python3
"""Orders, refunds and erasures under backup-wait while both folders come and go, nodes are killed and shards split. Then a restore. It needs `zstd`."""
import random
from rig import *


def story(c):
    c.options.update({"backup": c.backup, "backup-wait": "true", "archive": c.archive, "archive-after": "1s", "erase-within": "60s"})
    c.begin()
    c.archived(c.archive, "first")
    orders, erased, tried, refunded, end = [], set(), set(), set(), time.time() + 80

    def shop(me):
        n = 0
        while time.time() < end:
            n += 1
            who = "c-%d-%d" % (me, n)
            s, b = c.place(who, "k", random.randrange(3), 0, ship_to=dict(ADDRESS, line1="STREET-%s-END" % who))
            if s == 202:
                orders.append(b)
            if orders and n % 4 == 0:
                o = random.choice(orders)
                if n % 8:
                    tried.add(o["customer"])
                    if c.ask("POST", "/v1/customers/%s/erase" % o["customer"], node=random.randrange(3))[0] == 202:
                        erased.add(o["customer"])
                elif c.ask("POST", c.path(o["customer"], o["id"]) + "/refunds", {"amount": 5}, "r", random.randrange(3))[0] == 202:
                    refunded.add(o["customer"])
            time.sleep(.1)

    def flicker(path):
        while time.time() < end and not CONTROL:
            time.sleep(random.random() * random.choice([.05, .5, 3]))
            os.rename(path, path + "-away")
            time.sleep(random.random() * random.choice([.003, .03, .3]))
            os.rename(path + "-away", path)

    threads = [threading.Thread(target=shop, args=[n]) for n in range(24)] + [threading.Thread(target=flicker, args=[p]) for p in (c.backup, c.archive)]
    [t.start() for t in threads]
    for turn in range(4):
        time.sleep(8)
        if turn == 1:
            say(c.operate("shards", "split", "--to", "4", check=False, timeout=15)[1][-200:])
        c.kill(turn % 3), c.start(turn % 3), c.ready(turn % 3)
    [t.join() for t in threads]

    def check(when):
        until(lambda: not erased & streets_in(c.archive), 70)
        wrong = collections.Counter(unswept=len(erased & streets_in(c.archive)))
        for o in orders:
            s, b = c.read(o, seconds=3)
            who, shown = o["customer"], "STREET" in json.dumps(b)
            wrong.update(unread=s != 200, bare=not b.get("lines"), shown=shown and who in erased, hidden=not shown and who not in tried,
                         refund=who in refunded and b.get("amount_refunded") != 5)
        say(when, len(orders), "orders,", len(erased), "erased,", len(refunded), "refunded,", len(c.ask("GET", "/v1/topology")[1]["shards"]), "shards:", dict(wrong))
        return +wrong
    time.sleep(10)
    wrong = check("Live:")
    time.sleep(3)
    c.kill(), c.restore(), c.recover()
    wrong += check("Restored:")
    return wrong and str(wrong)


main(story, shards=2)
