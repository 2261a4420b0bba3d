#!/usr/bin/env python3
"""Clean stops under load, just after a key was replaced, each followed by a restore. Then damage to every full copy, and a store that dies during a restore. It needs `minio`."""
from stores import *


def story(c):
    store, orders, wrong = Store(c, "minio"), [], []
    c.options.update(store.options("backup"))
    c.begin(), c.bought("first")

    def shop(name):
        for n in range(10 ** 6):
            s, b = c.place("%s-%d" % (name, n), "k", random.randrange(3), 0)
            if s == 202:
                orders.append(b)
            if not c.running():
                return
            time.sleep(.05)

    def restored(name, old=None):
        c.restore(source=c.options["backup"]), c.recover()
        bare = sum(not c.read(o)[1].get("lines") for o in orders)
        revived = old and c.ask("GET", c.path("ada"), bearer=old)[0] == 200
        say(name, len(orders), "orders,", bare, "lost or bare. The removed key is back:", revived, "Warnings:", "".join(map(c.log, range(3))).count("may lack the latest"))
        if bare or revived:
            wrong.append(name)

    for turn in range(2):
        old = secrets.token_hex(24)
        c.insist("PATCH", "/v1/settings", {"storefront_key": c.storefront + "," + old})
        until(lambda: " s behind" in c.operate("status")[1], 60, "the backup")
        [threading.Thread(target=shop, args=["c%d-%d" % (turn, n)], daemon=True).start() for n in range(4)]
        time.sleep(4)
        assert c.insist("PATCH", "/v1/settings", {"storefront_key": c.storefront})[0] == 200
        c.stop(), restored("stop %d:" % turn, old)
    until(lambda: " s behind" in c.operate("status")[1], 60, "the backup"), time.sleep(3)
    for name, data in list(store.files("backup")):
        if name.endswith("part-0"):
            store.s3.put_object(Bucket="orders", Key="backup/" + name, Body=data[:-1] + bytes([data[-1] ^ 1]))
    time.sleep(80), say(c.operate("status")[1].splitlines()[-3:]), c.kill()
    threading.Timer(6, lambda: (c.processes["s3"].send_signal(signal.SIGSTOP), time.sleep(12), c.processes["s3"].send_signal(signal.SIGCONT))).start()
    restored("damage:")
    return wrong and str(wrong)


main(story, shards=3)
