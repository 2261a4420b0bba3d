#!/usr/bin/env python3
"""N3, U2, M1. Under load: 0.4.0 loses one of three nodes, the others upgrade, the lost one returns, dies and is declared gone,
a survivor restarts, and a joiner dies in mid-repair and is replaced. --control begins on the new release."""
from members import *
from concurrent.futures import ThreadPoolExecutor


def script(folder):
    rig = Rig(folder, shards=6, repair_after="5s", launcher=None if CONTROL else os.environ["OLD_LARKSPUR"]).up()
    orders, bad, going = [], [], [1]

    def shop():
        while going:
            status, view, _ = rig.post(uuid.uuid4().hex, "k", patience=3)
            if status == 202:
                orders.append(view)
            time.sleep(0.05)

    def check(what, test=lambda: True):
        ok = until(lambda: all(n.ready() for n in rig.nodes if n.running()) and test(), 45)
        closed = unreadable(rig, orders[:40], 8)
        say(what, "ok" if ok else "NOT REACHED", "unreadable:", closed)
        say([(n["id"], n["state"], n["holds"]) for n in seats(rig).values()])
        if closed or not ok:
            bad.append(what)
            say(command(rig, "status"))

    for _ in range(2):
        threading.Thread(target=shop, daemon=True).start()
    until(lambda: len(orders) > 40, 60, "orders")
    a, b, c = rig.nodes
    c.kill()
    check("lost", lambda: seat(rig, c)["state"] == "lost")
    time.sleep(4)
    for node in a, b:
        node.stop()
        node.launcher = os.environ["LARKSPUR"]
        node.start()
        check("upgraded " + node.name)
    c.start()
    check("the lost one is back on the old release", lambda: at_rest(rig))
    c.kill()
    check("lost again", lambda: seat(rig, c)["state"] == "lost")
    say(command(rig, "nodes", "gone", "2", "--yes"))
    check("gone", lambda: seat(rig, c).get("holds", 0) == 0)
    b.kill(), b.start()
    check("restart beside a gone node")
    d = rig.join()
    until(lambda: seat(rig, d).get("holds"), 40, pause=0.02)
    d.kill()
    check("joiner lost", lambda: seat(rig, d)["state"] == "lost")
    say(command(rig, "nodes", "gone", "3", "--yes"))
    a.kill(), a.start()
    check("restart beside two gone nodes")
    rig.join()
    check("repaired", lambda: at_rest(rig))
    say(rig.ask("POST", "/v1/shards/split", {"to": 8})[:2])
    check("split", lambda: rig.ask("GET", "/v1/shards")[1].get("count") == 8)
    going.clear()
    with ThreadPoolExecutor(8) as pool:
        missing = sum(pool.map(lambda o: rig.ask("GET", path_of(o), patience=2)[0] != 200, list(orders)))
    say(missing, "of", len(orders), "missing", bad)
    return missing or bad


run(script)
