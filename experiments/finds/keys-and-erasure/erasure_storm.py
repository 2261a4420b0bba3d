#!/usr/bin/env python3
"""Erasures through splits, kills, an outage of the store and a restore. Every file of nodes, archive and backup is then read. --store=folder|weed|minio"""
from stores import *


def story(c):
    store = Store(c, option("store", "folder"))
    c.options.update({**store.options("backup"), **store.options("archive"), "archive-after": "1s", "erase-within": "60s", "backup-keep": "1h"})
    c.begin()
    orders, erased, tried, wrong = [], set(), set(), []

    def storm(name, *faults):
        over = threading.Event()

        def shop(me):
            for n in range(1, 10 ** 6):
                if over.wait(.25):
                    return
                who = "%s-%d-%d" % (name, me, n)
                s, b = c.place(who, "k", random.randrange(3), 0, **personal(who))
                if s == 202:
                    orders.append(b)
                if orders and n % 4 == 0:
                    who = random.choice(orders)["customer"]
                    tried.add(who)
                    if erase(c, who, node=random.randrange(3), seconds=0)[0] == 202:
                        erased.add(who)
        threads = [threading.Thread(target=shop, args=[n], daemon=True) for n in range(4)]
        [t.start() for t in threads]
        for fault in faults:
            time.sleep(5), fault()
        over.set(), [t.join() for t in threads]

    def crash(*nodes):
        return lambda: (c.kill(*nodes), c.start(*nodes), c.ready(*nodes))

    def outage():
        if store.make == "folder":
            os.rename(c.archive, c.archive + "-away"), time.sleep(8), os.rename(c.archive + "-away", c.archive)
        elif store.make == "minio":
            c.kill("s3"), time.sleep(5), store.start()
        else:
            c.processes["s3"].send_signal(signal.SIGSTOP), time.sleep(14), c.processes["s3"].send_signal(signal.SIGCONT)

    def split(to):
        return lambda: say("split", c.insist("POST", "/v1/shards/split", {"to": to})[0])

    def check(when):
        time.sleep(60)
        nodes, archive = holders(on_nodes(c), erased), holders(in_archive(store), erased)
        bad = collections.Counter()
        for o in orders:
            s, b = c.read(o, seconds=1 if bad["unread"] < 5 else 0)
            shown = bool(marks_in(json.dumps(b).encode()))
            bad.update(unread=int(s != 200), shown=int(shown and o["customer"] in erased), bare=int(not shown and o["customer"] not in tried))
        say(when, len(orders), "orders,", len(erased), "erased,", len(c.ask("GET", "/v1/topology")[1]["shards"]), "shards", dict(bad), "nodes:", brief(nodes),
            "archive:", brief(archive), "others' files:", len(holders(in_archive(store), {o["customer"] for o in orders})), c.trouble())
        if nodes or archive or bad["unread"] or bad["shown"]:
            wrong.append(when)

    moment = []
    storm("a", crash(0), split(3), crash(1), outage, lambda: moment.append(now()), split(5), crash(0, 1, 2), lambda: 0)
    say("At first the backup has them in", len(holders(in_backup(store, c.options["cluster-secret"]), erased)), "files")
    check("Live:")
    c.kill()
    say(c.restore("--before", moment[0], source=c.options["backup"])[1]), say(c.recover())
    c.operate("settings", "backup-keep=60s")
    say("repeats:", collections.Counter(erase(c, who, seconds=60)[0] for who in list(erased)))
    storm("b", split(4), crash(2), lambda: 0)
    check("Restored:")
    time.sleep(170)
    backup = holders(in_backup(store, c.options["cluster-secret"]), erased)
    say("backup:", brief(backup), "others' files:", len(holders(in_backup(store, c.options["cluster-secret"]), {o["customer"] for o in orders})))
    c.stop(), say(c.restore(source=c.options["backup"])[1]), c.recover()
    say("After a last restore:", c.statuses(orders))
    return (wrong or backup) and "erased data stays: %s" % (wrong or "backup")


main(story, shards=2)
