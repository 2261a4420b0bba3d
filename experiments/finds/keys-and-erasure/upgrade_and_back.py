#!/usr/bin/env python3
"""Settings, keys, archive and backup that 0.4.0 stored go through an upgrade, the way back, the raise and restores. The founders' files keep their first keys."""
from stores import *


def story(c):
    store, wrong, orders, dead, erased = Store(c, option("store", "minio")), [], [], [], set()
    rig.LARKSPUR = OLD
    c.options.update(store.options("backup"))
    c.begin()
    c.operate("settings", *["%s=%s" % each for each in store.options("archive").items()], "archive-after=1s", "erase-within=60s", "backlog-limit=7777", "backup-keep=100h",
              "allowed-origins=https://shop.example.com", "backup-wait=true")
    values = lambda node=0: {k: v for k, v in c.insist("GET", "/v1/settings", node=node)[1].items() if k not in ("cluster_version", "number")}
    wanted = values()

    def rotate():
        old, new = c.storefront, secrets.token_hex(24)
        for text in (old + "," + new, new):
            assert c.insist("PATCH", "/v1/settings", {"storefront_key": text})[0] == 200
        dead.append(old)
        c.storefront = new
        time.sleep(2)

    def stage(name):
        keys = {c.ask("GET", c.path("ada"), node=n, bearer=k)[0] for k in dead for n in range(3)}, {c.ask("GET", c.path("ada"), node=n, bearer=c.storefront)[0] for n in range(3)}
        changed = {k: v for n in range(3) for k, v in values(n).items() if wanted.get(k, v) != v}
        say(name, "keys:", keys, "changed:", changed)
        if keys != ({401}, {200}) or changed:
            wrong.append(name)
            c.insist("PATCH", "/v1/settings", dict({k: wanted[k] for k in changed}, storefront_key=c.storefront)), time.sleep(2)
        orders.extend(c.charged([c.accepted(who, "k", **personal(who)) for who in ("%s-%d" % (name, n) for n in range(8))]))
        for who in (orders[-1]["customer"], orders[len(erased)]["customer"]):
            assert erase(c, who)[0] == 202
            erased.add(who)
        bad = [(o["customer"], s) for o in orders for s, b in [c.read(o, seconds=3)] if s != 200 or bool(marks_in(json.dumps(b).encode())) == (o["customer"] in erased)]
        if bad:
            wrong.append(name), say(bad, c.trouble())

    def to(release, *nodes):
        rig.LARKSPUR = release
        roll(c, *nodes)

    def restore(by, run, *more):
        c.stop()
        rig.LARKSPUR = by
        c.restore(*more, source=c.options["backup"])
        rig.LARKSPUR = run
        c.recover()

    rotate(), stage("old")
    if "--restore-first" in sys.argv:
        restore(NEW, NEW), stage("oldbackup")
    else:
        to(NEW, 0), rotate(), stage("mixed")
        to(NEW, 1, 2), rotate(), stage("four")
        to(OLD, 0, 1, 2), stage("back")
        to(NEW, 0, 1, 2)
        restore(NEW, NEW), stage("fourrestored")
    to(OLD, 0, 1, 2), stage("backagain")
    to(NEW, 0, 1, 2), time.sleep(3)
    moment = now()
    until(lambda: c.operate("settings", "cluster-version=5", check=False)[0] == 0, 30, "the raise")
    roll(c), stage("five")
    restore(NEW, OLD, "--before", moment)
    [erase(c, who) for who in erased]
    stage("beforetheraise")
    to(NEW, 0, 1, 2)
    until(lambda: c.operate("settings", "cluster-version=5", check=False)[0] == 0, 30, "the raise")
    stage("fiveagain"), time.sleep(60)
    kept = {**holders(on_nodes(c), erased), **holders(in_archive(store), erased)}
    captures = collections.Counter(line["order"] for line in c.ledger() if line.get("operation") == "capture" and line.get("result"))
    say(len(orders), "orders; captures each:", collections.Counter(captures.values()), "kept:", brief(kept))
    return (wrong or kept) and str(wrong)


main(story, shards=3)
