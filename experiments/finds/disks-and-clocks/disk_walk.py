#!/usr/bin/env python3
"""Three nodes, each with log/ on a volume of its own. Each argument is a case: faults joined by "+", which last 30 s under load.
full:N, fulllog:N, inodes:N, slowlog:N:MS, slowstores:N:MS, slowread:N:MS, restart:N, kill:N, wipe:N, none. N is one or more nodes' digits.
It prints each kind of request's answers and longest wait for a decision, and how many waiting orders settled. It exits 1 if an order is lost."""
from base import *
own_namespaces()
import random


def story(c):
    equip(c, disks=True)
    c.data = lambda n: c.dir + "/disk-%d/data" % n
    for n in range(3):
        small_disk(c.folder("disk-%d" % n), "600m"), small_disk(c.folder("log-%d" % n), "300m")
        os.makedirs(c.data(n), 0o700)
        if "ONE_VOLUME" not in os.environ: os.symlink(c.folder("log-%d/log" % n), c.data(n) + "/log")
    c.options.update(archive=c.archive, backup=c.backup)
    c.begin()
    orders, tries, names = c.charged([c.accepted("old%d" % n, "k") for n in range(200)]), [], ["c%d" % n for n in range(8)]
    def place(name, node):
        lines = [{"sku": "POT", "quantity": 1, "unit_price": 900, "metadata": {"n%d" % k: secrets.token_urlsafe(300) for k in range(16)}}]
        status, view = c.place(name, uuid7(), node, 0, lines=lines)
        if status == 202: orders.append({"id": view["id"], "customer": name})
        return status, view
    kinds = {"place": place, "read": lambda name, node: c.read(orders[names.index(name)], node, 0),
             "refund": lambda _, node: c.act("refunds", random.choice(orders[:200]), {"amount": 1}, uuid7(), 0, node)}
    vias, over = [0, 1, 2], threading.Event()
    def shopper(kind, name):
        while not over.wait(1 if kind == "refund" else .2):
            status, view = kinds[kind](name, random.choice(vias))
            tries.append((kind, name, time.time(), view.get("code", status) if status else 0))
    for kind in kinds:
        for name in names: threading.Thread(target=shopper, args=(kind, name), daemon=True).start()
    for case in sys.argv[1:]:
        vias[:] = [n for n in range(3) if not any(str(n) in (f + ":").split(":")[1] for f in case.split("+"))] or range(3)
        c.faults("payment", {"fault": "refuse", "operation": "authorize"})
        first, fillers, marks = len(orders), [], [len(c.log(n)) for n in range(3)]
        time.sleep(3)
        waiting, began = orders[first:], time.time()
        for fault in case.split("+"):
            what, nodes, ms = (fault.split(":") + ["", ""])[:3]
            for n in map(int, nodes):
                if what.startswith("full"):
                    fillers.append(c.dir + "/%s-%d/filler" % ("disk" if what == "full" else "log", n))
                    subprocess.run("cat /dev/zero >" + fillers[-1], shell=True, stderr=subprocess.DEVNULL)
                    if ms: os.truncate(fillers[-1], os.path.getsize(fillers[-1]) - (int(ms) << 20))
                if what == "inodes":
                    v = os.statvfs(c.data(n))
                    subprocess.run(["mount", "--options-mode=ignore", "-o", "remount,nr_inodes=%d" % (v.f_files - v.f_ffree), c.dir + "/disk-%d" % n])
                if what == "slowlog": c.disk(n, DELAY, SYNC, c.dir + "/*/log/*", int(ms))
                if what == "slowstores": c.disk(n, DELAY, SYNC, c.data(n) + "/stores/*", int(ms))
                if what == "slowread": c.disk(n, DELAY, READ, c.data(n) + "/stores/*", int(ms))
                if what in ("restart", "kill", "wipe"): c.kill(n)
                if what == "wipe": subprocess.run("rm -rf log/* stores; find . -mindepth 1 ! -name log -delete", shell=True, cwd=c.data(n))
                if what in ("restart", "wipe"): c.start(n)
            time.sleep(1)
        c.faults("payment")
        time.sleep(int(os.environ.get("SECONDS_EACH", 30)))
        ended = time.time()
        say("==", case, "; running", c.running(), "; ready and healthy", [(call(PORT + n, "GET", "/readyz", timeout=1)[0], call(PORT + n, "GET", "/healthz", timeout=1)[0]) for n in range(3)])
        for kind in kinds:
            gaps, mine = [], [t for t in tries if t[0] == kind and began < t[2] < ended]
            for name in names:
                times = [began] + [t[2] for t in mine if t[1] == name and t[3] not in (0, "unavailable", "overloaded")] + [ended]
                gaps.append(round(max(b - a for a, b in zip(times, times[1:])), 1))
            say("  ", kind, dict(collections.Counter(t[3] for t in mine)), "longest gaps", sorted(gaps)[::-2])
        say("   waiting orders", dict(collections.Counter(parallel(lambda o: c.read(o, vias[0], 0)[1].get("charge") or str(c.read(o, vias[0], 0))[-210:], waiting, 8))))
        for n in range(3):
            for line in list({line[25:90]: line for line in c.log(n)[marks[n]:].splitlines() if ("WARN" in line or "ERROR" in line) and "payment" not in line}.values())[:4]: say("     ", n, line[11:260])
        c.mend()
        while fillers: os.remove(fillers.pop())
        if "inodes" in case:
            for n in range(3): subprocess.run(["mount", "--options-mode=ignore", "-o", "remount,nr_inodes=100000", c.dir + "/disk-%d" % n])
        c.start(*(n for n in range(3) if n not in c.running()))
        c.ready(0, 1, 2)
        until(lambda: all(place(name, 0)[0] == 202 for name in names), 60, "the shop to open")
        time.sleep(6)
    over.set()
    time.sleep(8)
    bad = [v for v in parallel(lambda o: c.read(o)[1], orders) if v.get("charge") != "charged"]
    say(len(orders), "orders")
    if bad: return "%d orders are not charged: %s" % (len(bad), brief(bad[0]))


main(story, shards=6)
