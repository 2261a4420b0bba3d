"""Four machines. C is frozen and gets the stand-in S. B is cut off, C thaws, and A and C accept orders. C is cut off, A and S crash, and B's links heal.

S, which holds no data, now starts on an empty folder. Afterwards A does too. With --old both start on older copies of their folders instead.
So only one of the shard's three disks is lost. The control restarts S on its own folder.
With --outage both adapters are down from the return to the end.
"""
from rig import *
own_network()
OUTAGE = "--outage" in sys.argv


def order_through(c, node, seconds=40):
    customer, key = "c" + secrets.token_hex(3), secrets.token_hex(8)
    return until(lambda: (answer := c.place(customer, key, node, timeout=2))[0] == 202 and answer[1], seconds)


def lose_disk(c, node):
    c.empty(node)
    if "--old" in sys.argv:
        os.rename(c.data(node) + ".old", c.data(node))


def story(c):
    c.begin()
    # The directory is on nodes 0, 1 and 3. So A and S share no group, other than as a stand-in.
    absent, b, a = sorted(c.topology()["shards"][0]["nodes"])
    stand_in, = {0, 1, 2, 3} - {a, b, absent}
    order_through(c, a)
    c.send(signal.SIGSTOP, absent)
    until(lambda: any(group["service"] == "orders" and group["learners"] == [stand_in] for group in c.roll(a).get("moves", {}).get("groups", [])), 30, "a stand-in")
    time.sleep(3)
    say("A, B, C and S are", (a, b, absent, stand_in), c.roll(a)["moves"]["groups"])
    for node in (a, stand_in):
        c.send(signal.SIGSTOP, node), time.sleep(0.05)
        subprocess.run(["cp", "-a", "--sparse=always", c.data(node), c.data(node) + ".old"], check=True)
        c.send(signal.SIGCONT, node)
    time.sleep(1)
    if OUTAGE:
        c.kill("payment", "warehouse")
    c.cut([b]), time.sleep(5), c.send(signal.SIGCONT, absent)
    orders = [order_through(c, a) for _ in range(10)]
    if not all(orders):
        raise SetupFailed("A and C took no order")
    until(lambda: OUTAGE or all(c.read(order, a)[1].get("status") == "confirmed" for order in orders), 20, "the orders to be confirmed")
    c.cut([absent]), c.kill(a, stand_in), time.sleep(2)
    c.cuts.clear(), c.cut([absent])
    if not CONTROL:
        lose_disk(c, stand_in)
    c.start(stand_in)
    until(lambda: c.readiness(stand_in)[0], 20), time.sleep(4)
    say("S says", c.readiness(stand_in))
    lose_disk(c, a), c.start(a)
    until(lambda: c.readiness(a)[0], 40, "node A")
    later = order_through(c, b, 15)
    say("B has the map", c.roll(b).get("moves"))
    say("A says", c.readiness(a), "and A and B", "take an order" if later else "take no order")
    c.heal()
    if OUTAGE:
        c.simulate("payment"), c.simulate("warehouse")
    unread = lambda: [order for order in orders if not c.read(order, b)[1].get("lines")]
    until(lambda: not unread(), 20)
    for node in range(4):
        [say("node", node, line[:300]) for line in c.log(node).splitlines() if "rebuilt from" in line or " ERROR " in line]
    if lost := unread():
        say("exit codes", [c.processes[node].poll() for node in range(4)], c.read(lost[0], b))
        say(c.operate("recover", node=b, check=False, timeout=30))
        return "%d of %d accepted orders can't be read, though C has its disk. After `recover` they read %s" % (
            len(lost), len(orders), {(view.get("code") or view.get("status"), len(view.get("lines", []))) for view in (c.read(order, b)[1] for order in lost)})


main(story, founders=4, shards=1, repair_after="1h", places=lambda slot: {"machine": "m%d" % slot})
