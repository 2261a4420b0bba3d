"""Four machines. One node is down and has a stand-in. The other two accept an order, lose power, and start on old folders while no adapter answers.

The operator then mounts the right disks one at a time. The control mounts both together.
"""
from rig import *


def order_through(c, node):
    customer, key = "c" + secrets.token_hex(3), secrets.token_hex(8)
    return until(lambda: (answer := c.place(customer, key, node, timeout=2))[0] == 202 and answer[1], 60, "an order")


def swap(c, *nodes):
    for folder in map(c.data, nodes):
        os.rename(folder, folder + ".was"), os.rename(folder + ".other", folder), os.rename(folder + ".was", folder + ".other")


def story(c):
    c.begin()
    a, b, absent = sorted(c.topology()["shards"][0]["nodes"])
    stand_in, = {0, 1, 2, 3} - {a, b, absent}
    order_through(c, a)
    c.kill(absent)
    until(lambda: any(group["service"] == "orders" and group["learners"] == [stand_in] for group in c.roll()["moves"]["groups"]), 30, "a stand-in")
    call(PORT + 198, "PUT", "/sim/faults", [{"fault": "slow", "operation": "authorize", "delay_ms": 3000}])
    time.sleep(8)
    c.send(signal.SIGSTOP, a, b)
    for node in (a, b):
        subprocess.run(["cp", "-a", "--sparse=always", c.data(node), c.data(node) + ".other"], check=True)
    c.send(signal.SIGCONT, a, b)
    time.sleep(5)
    order = order_through(c, a)
    c.send(signal.SIGKILL, a, b), c.kill(a, b)
    time.sleep(4)
    c.stop("payment", "warehouse")
    swap(c, a, b), c.start(a, b)
    until(lambda: any(re.search(r"Leading orders-0 in term \d{4}", c.log(node)) for node in (a, b)), 60, "the start on old folders")
    time.sleep(3)
    for nodes in [(a, b)] if CONTROL else [(a,), (b,)]:
        c.kill(*nodes), swap(c, *nodes), c.start(*nodes)
        until(lambda: all(c.readiness(node)[0] for node in nodes), 60, "nodes %s" % (nodes,))
        time.sleep(8)
        say("right disks on", nodes, c.readiness(nodes[0]))
    c.simulate("payment"), c.simulate("warehouse"), c.start(absent)
    found = until(lambda: c.read(order, a)[1].get("lines"), 30)
    for node in range(4):
        [say("node", node, line[:300]) for line in c.log(node).splitlines() if "rebuilt from" in line or "is closed" in line or "Leading orders" in line]
    if not found:
        say("closed shards:", closed_shards(c, a), "and the order:", c.read(order, a))
        if closed_shards(c, a):
            say(c.operate("recover", node=a, check=False, timeout=40))
        return "the accepted order can't be read on the right disks. In the end it reads %s" % (c.read(order, a),)


main(story, founders=4, shards=1, repair_after="1h", places=lambda slot: {"machine": "m%d" % slot})
