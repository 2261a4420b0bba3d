"""A start on old folders, and then the right disks or a recovery. Usage: old_folders.py [NAME=VALUE ...]

nodes, shards: the cluster's size.   backup=1: with a backup.   between=split,stand-in,restart: what happens after the copies are made.
old=0,1: the nodes that start on old folders. The others lose power first.   right=0,1: those that get their right disks back.
empty=N: that node gets an empty folder instead.   kills=N: power cuts during the rebuild.   end=recover: no right disk exists.
quiet=1: only shard 0 gets orders at first, and the others take some on the old folders.   repair: the setting repair-after.
apart: the option service-nodes.   silent=1: no adapter answers the old folders.   rest: seconds from the last order to the power cut.
unheard=1: the adapters lose power a moment before the nodes, and the quiet shards take orders in that moment.
advice=1: if a node exits, do what its log says.
--control leaves out the start on the old folders.
"""
import random
from rig import *

GIVEN = dict(word.split("=", 1) for word in sys.argv[1:] if "=" in word)
numbers = lambda name, usual: [int(word) for word in GIVEN.get(name, usual).split(",") if word]
ALL, SHARDS = range(int(GIVEN.get("nodes", 3))), int(GIVEN.get("shards", 2))
OLD, BETWEEN = numbers("old", "0,1"), GIVEN.get("between", "").split(",")


def place(c, count, nodes, seconds=30, buckets=range(65536)):
    def one(n):
        customer, key = next(name for name in iter(lambda: "c" + secrets.token_hex(3), None) if bucket_of(name) in buckets), secrets.token_hex(8)
        return until(lambda: (answer := c.place(customer, key, random.choice(nodes), timeout=2))[0] == 202 and answer[1], seconds)
    return [order for order in parallel(one, range(count)) if order]


def show(c):
    for node in ALL:
        say("  node", node, "exit", c.processes[node].poll(), str(c.readiness(node))[:900])


def story(c):
    if "backup" in GIVEN:
        os.makedirs(c.dir + "/backup")
        c.options["backup"] = c.dir + "/backup"
    if "apart" in GIVEN:
        c.options["service-nodes"] = GIVEN["apart"]
    c.begin(len(ALL))
    busy = range(65536 // SHARDS if "quiet" in GIVEN else 65536)
    orders = place(c, 12, ALL, buckets=busy)
    until(lambda: all(c.read(order)[1].get("charge") == "charged" for order in orders), 30)
    time.sleep(5)
    c.send(signal.SIGSTOP, *ALL)
    time.sleep(0.1)
    for node in OLD:
        subprocess.run(["cp", "-a", "--sparse=always", c.data(node), c.data(node) + ".old"], check=True)
    c.send(signal.SIGCONT, *ALL)
    early = list(orders)
    if "restart" in BETWEEN:
        c.kill(*ALL), c.start(*ALL), c.ready(*ALL)
    if "split" in BETWEEN:
        c.ask("POST", "/v1/shards/split", {"to": SHARDS + 1})
        until(lambda: c.ask("GET", "/v1/shards")[1].get("count") == SHARDS + 1, 60, "the split")
    orders += place(c, 12, ALL, buckets=busy)
    first = [node for node in (0, 1, 2) if node not in OLD]
    c.kill(*first)
    if "stand-in" in BETWEEN:
        time.sleep(9)
    orders += place(c, 12, OLD, buckets=busy)
    time.sleep(float(GIVEN.get("rest", 1.5)))
    if "unheard" in GIVEN:
        c.kill("payment", "warehouse")
        orders += place(c, 12, OLD, 0.2, range(65536 // SHARDS + 1, 65536))
    c.send(signal.SIGKILL, *c.running())
    c.kill(*c.running())
    if "unheard" in GIVEN:
        c.simulate("payment"), c.simulate("warehouse")
    say(len(orders), "orders")
    if not CONTROL:
        for node in OLD:
            os.rename(c.data(node), c.data(node) + ".right"), os.rename(c.data(node) + ".old", c.data(node))
        if "silent" in GIVEN:
            c.stop("payment", "warehouse")
        c.start(*ALL)
        until(lambda: re.search("can't say|later writes|mark each|later map", str([c.readiness(node) for node in ALL])), 45)
        time.sleep(6)
        say("on the old folders:"), show(c)
        if "quiet" in GIVEN:
            orders += place(c, 12, ALL, 5, range(65536 // SHARDS + 1, 65536))
            say(len(orders), "orders")
            time.sleep(2)
        if GIVEN.get("end") == "recover":
            say(c.operate("recover", check=False, timeout=100))
            orders = early
        else:
            c.stop(*c.running())
            for node in numbers("right", ",".join(map(str, OLD))):
                c.empty(node), os.rename(c.data(node) + ".right", c.data(node))
            if "silent" in GIVEN:
                c.simulate("payment"), c.simulate("warehouse")
    c.empty(*numbers("empty", ""))
    c.start(*[node for node in ALL if node not in c.running()])
    for _ in range(int(GIVEN.get("kills", 0))):
        found = await_log(c, ALL, "is rebuilt from its peers", 20)
        time.sleep(random.choice([0, 0.05, 0.1, 0.2, 0.5]))
        say("a power cut after:", found and found[0])
        c.kill(*c.running()), c.start(*ALL)
    if "advice" in GIVEN and until(lambda: len(c.running()) < len(ALL), 25):
        time.sleep(4)
        say("exit codes:", [c.processes[node].poll() for node in ALL], "Stopping the others, and starting the right disks as they are")
        c.stop(*c.running()), c.start(*OLD)
        time.sleep(15), show(c)
        say("Starting the others on empty folders")
        c.empty(*first), c.start(*first)
    missing = lambda: [answer for answer in parallel(lambda order: c.read(order, 2)[0], orders) if answer != 200]
    well = until(lambda: all(c.readiness(node)[0] == 200 for node in ALL) and not missing() and not closed_shards(c, 2) and c.settled(), 40)
    say("at the end:"), show(c)
    for node in ALL:
        for line in c.log(node).splitlines():
            if "rebuilt from" in line or " ERROR " in line:
                say("  log", node, line[:300])
    if not well:
        os.environ["KEEP_FOLDER"] = "1" if "keep" in GIVEN else ""
        say(c.operate("status", node=2, check=False)[1])
        return "the cluster has not come back, and %d of %d orders can't be read: %s" % (len(missing()), len(orders), set(missing()))


if __name__ == "__main__":
    main(story, shards=SHARDS, repair_after=GIVEN.get("repair", "60s"))
