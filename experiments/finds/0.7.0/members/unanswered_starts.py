"""Two starts on old folders that no adapter answers, each followed by the right disks. Usage: unanswered_starts.py one-at-a-time | same-term

one-at-a-time: the right disks don't know that their last order has committed, and are mounted while the other nodes run.
same-term: a node of shard 1 misses all entries of a cold start, and the start on old folders leaps to the same term. The directory's nodes are down.
"""
from rig import *


def order_in(c, buckets, node):
    customer, key = next(name for name in iter(lambda: "c" + secrets.token_hex(3), None) if bucket_of(name) in buckets), secrets.token_hex(8)
    return until(lambda: (answer := c.place(customer, key, node, timeout=2))[0] == 202 and answer[1], 60, "an order")


def copy(c, nodes):
    for node in nodes:
        subprocess.run(["cp", "-a", "--sparse=always", c.data(node), c.data(node) + ".other"], check=True)


def swap(c, *nodes):
    for folder in map(c.data, nodes):
        os.rename(folder, folder + ".was"), os.rename(folder + ".other", folder), os.rename(folder + ".was", folder + ".other")


def one_at_a_time(c):
    c.begin()
    order_in(c, range(65536), 0)
    call(PORT + 198, "PUT", "/sim/faults", [{"fault": "slow", "operation": "authorize", "delay_ms": 3000}])
    time.sleep(8)
    c.send(signal.SIGSTOP, 0, 1)
    copy(c, [0, 1])
    c.send(signal.SIGCONT, 0, 1)
    time.sleep(5)
    c.kill(2)
    order = order_in(c, range(65536), 0)
    c.send(signal.SIGKILL, 0, 1), c.kill(0, 1)
    time.sleep(4)
    c.stop("payment", "warehouse")
    swap(c, 0, 1), c.start(0, 1, 2)
    until(lambda: any(re.search(r"Leading orders-0 in term \d{4}", c.log(node)) for node in range(3)), 90, "the start on old folders")
    time.sleep(3)
    for node in (0, 1):
        c.kill(node), swap(c, node), c.start(node)
        until(lambda: c.readiness(node)[0], 60, "node %d" % node)
        time.sleep(8)
        say("node", node, c.readiness(node))
    c.simulate("payment"), c.simulate("warehouse")
    return order


def same_term(c):
    c.begin()
    shard = c.topology()["shards"][1]
    buckets, (first, *others) = range(shard["first_bucket"], shard["last_bucket"] + 1), shard["nodes"]
    order_in(c, buckets, first)
    time.sleep(8)
    c.send(signal.SIGKILL, *c.running()), c.kill(*c.running())
    copy(c, others)
    c.start(first), until(lambda: c.readiness(first)[0], 60, "the first node")
    c.start(*others), until(lambda: all(c.readiness(node)[0] for node in others), 60, "the others")
    time.sleep(0.3)
    c.kill(first)
    order = order_in(c, buckets, others[0])
    time.sleep(3)
    c.send(signal.SIGKILL, *others), c.kill(*others)
    c.stop("payment", "warehouse")
    swap(c, *others), c.start(first, *others)
    time.sleep(150)
    c.kill(first, *others)
    say("terms:", [re.findall(r"Leading orders-1 in term (\d+)", c.log(node)) for node in (first, *others)])
    swap(c, *others), c.simulate("payment"), c.simulate("warehouse"), c.start(*range(6))
    return order


def story(c):
    order = same_term(c) if SAME_TERM else one_at_a_time(c)
    found = until(lambda: c.read(order, 1)[1].get("lines"), 60)
    for node in range(c.founders):
        [say("node", node, line[:260]) for line in c.log(node).splitlines() if "rebuilt from" in line or "is closed" in line]
    return not found and "the accepted order can't be read on the right disks: %s" % (c.read(order, 1),)


SAME_TERM = "same-term" in sys.argv
main(story, founders=6 if SAME_TERM else 3, shards=2 if SAME_TERM else 1)
