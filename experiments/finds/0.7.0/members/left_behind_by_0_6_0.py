"""Release 0.6.0, which LARKSPUR_0_6_0 names, leaves shard 6 behind on three drained nodes. All nodes then start on this release.

With --control they start on release 0.6.0 again, which must show the fault.
"""
from rig import *


def story(c):
    later, c.program = c.program, os.environ["LARKSPUR_0_6_0"]
    c.begin()
    c.operate("shards", "split", "--to", "4")
    until(c.settled, 30, "the moves to end")
    shards = c.topology()["shards"]
    if set(shards[1]["nodes"]) != {3, 4, 5} or set(shards[2]["nodes"]) != {0, 1, 2}:
        raise SetupFailed("the shards are on %s" % [shard["nodes"] for shard in shards])
    until(lambda: not closed_shards(c, 0), 30, "the shards to open")
    orders = [order for status, order in parallel(lambda n: c.place("c%d" % n, "key"), range(240), 4) if status == 202]
    until(lambda: all(c.read(order)[1].get("status") == "confirmed" for order in orders), 60, "the orders to be confirmed")

    c.start(6, 7, 8)
    until(lambda: len(c.roll(0)["nodes"]) == 9, 60, "three nodes to join")
    if c.ask("POST", "/v1/shards/split", {"to": 7})[0] != 202:
        raise SetupFailed("the split was refused")
    end = time.time() + 60
    while not any("orders-5" in name for node in (3, 4, 5) for name in os.listdir(c.data(node) + "/stores")):
        if time.time() > end:
            raise SetupFailed("shard 5 was not split off")
        time.sleep(0.0005)
    c.kill(4, 5)
    time.sleep(4)
    say("nodes 4 and 5 have crashed:", c.ask("GET", "/v1/shards")[1], "and node 0 has", sorted(os.listdir(c.data(0) + "/stores")))

    code, text = c.operate("nodes", "drain", "0,1,2", node=3, check=False, timeout=90)
    say("the drain exits with", code, "and ends:", text.splitlines()[-3:])
    if code:
        raise SetupFailed("the drain has not ended")
    c.stop(0, 1, 2)
    c.start(4, 5)
    until(lambda: c.ask("GET", "/v1/shards", node=3)[1].get("count") == 6, 60, "the map to have shard 5")
    if not all("orders-6" in os.listdir(c.data(node) + "/stores") for node in (0, 1, 2)):
        raise SetupFailed("shard 6 was not left behind")
    say("the drained nodes have", [sorted(os.listdir(c.data(node) + "/stores")) for node in (0, 1, 2)])
    c.stop(*c.running())
    c.program = c.program if CONTROL else later
    c.start(*range(9))

    def unread():
        return [order for order, answer in zip(orders, parallel(lambda order: c.read(order, 3), orders, 48)) if answer[0] != 200]

    until(lambda: not unread(), 120)
    lost = unread()
    return lost and "%d of %d confirmed orders can't be read, though all nodes run" % (len(lost), len(orders))


main(story, founders=6, shards=2, repair_after="20s")
