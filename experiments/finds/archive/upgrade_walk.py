#!/usr/bin/env python3
"""An archive and a backup of OLD_LARKSPUR go through a mixed cluster, version 4, the way back, version 5, moves, erasures and restores.
After each stage every order must read as the client last knew it. It needs `zstd`."""
import rig
from rig import *
NEW, OLD = rig.LARKSPUR, os.environ["OLD_LARKSPUR"]


def story(c):
    known, erased, wrong, place = {}, set(), [], [c.archive]

    def stage(name):
        orders = c.archived(place[0], *["%s-%d" % (name, n) for n in range(8)])
        for o in orders:
            known[o["customer"]] = dict(order=o, refunded=0, shipments=0, version=0)
        for n, (who, k) in enumerate(known.items()):
            path = c.path(who, k["order"]["id"])
            if n % 4 == 1 and c.insist("POST", path + "/refunds", {"amount": 7}, name)[0] == 202:
                k["refunded"] += 7
            if n % 4 == 2 and c.insist("POST", path + "/shipments", {"carrier": "DHL", "tracking_number": name}, name)[0] == 202:
                k["shipments"] += 1
        for who in (orders[0]["customer"], next(w for w in known if w not in erased)):
            assert c.insist("POST", "/v1/customers/%s/erase" % who)[0] == 202
            erased.add(who)
        time.sleep(4)
        for who, k in known.items():
            s, b = c.read(k["order"], seconds=5)
            got = s, b.get("amount_refunded"), len(b.get("shipments") or []), "STREET" in json.dumps(b), bool(b.get("lines")), b.get("version", 0) >= k["version"]
            if got != (200, k["refunded"], k["shipments"], who not in erased, True, True):
                wrong.append((name, who, got))
            k["version"] = b.get("version", 0)
        say(name, "wrong:", wrong, "unswept:", erased & streets_in(place[0]), c.trouble())

    def roll(to, *nodes):
        rig.LARKSPUR = to
        for n in nodes:
            c.stop(n), c.start(n), c.ready(n)

    def move(name):
        new = c.folder(name)
        copy_new(place[0], new)
        c.operate("settings", "archive=" + new)
        copy_new(place[0], new)
        assert c.announce(new)
        place[0] = c.options["archive"] = new

    def restore():
        time.sleep(3)
        c.kill(), c.restore(), say(c.recover().splitlines()[-1])

    rig.LARKSPUR = OLD
    c.options.update({"backup": c.backup, "archive": c.archive, "archive-after": "1s", "erase-within": "60s"})
    c.begin(), stage("old")
    restore(), stage("oldrestored")
    roll(NEW, 1), stage("mixed")
    move("second"), stage("mixedmoved")
    roll(NEW, 0, 2), move("third"), stage("four")
    say("all-clears at version 4:", all_clears(c))
    restore(), stage("fourrestored")
    say([l for l in c.operate("settings")[1].splitlines() if "version" in l])
    roll(OLD, 0, 1, 2), stage("back")
    restore(), stage("backrestored")
    roll(NEW, 0, 1, 2)
    until(lambda: c.operate("settings", "cluster-version=5", check=False)[0] == 0, 30, "the raise")
    stage("five"), restore(), stage("fiverestored")
    until(lambda: not erased & streets_in(place[0]), 60)
    kept = erased & streets_in(place[0])
    if wrong or kept:
        return "%s, and files hold %s" % (wrong, kept)


main(story, shards=3)
