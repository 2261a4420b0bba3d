"""Release 0.6.0 fills three small disks, with the usual size of cuts. While they are full the cluster is upgraded, taken back, upgraded again and
raised. The operator then turns on the backup and the archive, and nodes are killed while they prune. Every order must read as it was placed, then
and after a restore. Run it under `unshare -m`.
"""
from rig import *

WAIT = [{"name": "release", "before": "payment", "timeout": "30d", "then": "cancel"}]


def digest(lines):
    return hashlib.sha256("".join(line["metadata"]["note"] for line in lines).encode()).hexdigest()


def story(c):
    c.options["backup"], c.open_files, known, wrong = None, 512, {}, []
    for node in range(3):
        c.mount(os.path.dirname(c.data(node)), 500)
    c.begin()

    def free():
        return [shutil.disk_usage(c.data(node)).free >> 20 for node in range(3)], [len(c.sealed(node)) for node in range(3)]

    def place(count, size, **more):
        full = threading.Event()

        def one(_):
            lines, key, customer = large_lines(size), uuid7(), "customer-%d" % secrets.randbelow(200)
            while not full.is_set():
                status, order = c.place(customer, key, seconds=0, lines=lines, **more)
                if status == 202:
                    return known.setdefault(order["id"], digest(lines))
                if order.get("code") in ("storage_full", "stale_token"):
                    return full.set()
                time.sleep(0.2)
            while "status" in locals() and c.place(customer, key, seconds=0, lines=lines, **more)[1].get("code") in ("unavailable", "overloaded"):
                time.sleep(0.2)
        return sum(map(bool, parallel(one, range(count), 4)))

    def check(step):
        code, text = c.operate("export", check=False, timeout=600)
        orders = [json.loads(line) for line in text.splitlines() if line.startswith("{")]
        found = {order["id"]: digest(order["lines"]) for order in orders}
        bad = [name for name in known if found.get(name) != known[name]]
        say(step, "exported", len(orders), "of", len(known), "wrong", len(bad), "code", code, text[-90:], free(), [each["kind"] for each in c.findings()])
        if code or bad or len(found) != len(orders):
            wrong.append(step)

    place(300, 420), place(900, 120, waits=WAIT)
    until(lambda: all("Sealed" in c.log(node) for node in range(3)), 150, "the first cut")
    while place(200, 420) == 200:
        say(len(known), free())
    check("full")
    c.roll(LARKSPUR), check("upgraded")
    c.roll(OLD), c.roll(LARKSPUR)
    say(c.operate("settings", "cluster-version=7", check=False)[0])
    say("more orders:", place(300, 420))
    c.options.update(backup=c.backup, archive=c.archive)
    c.operate("settings", "backup=" + c.backup), c.operate("settings", "archive=" + c.archive)
    before = c.sealed(1)
    until(lambda: c.sealed(1) != before, 150, "a prune")
    c.kill(1, 2), c.start(1, 2), c.ready()
    if not until(lambda: time.sleep(2) or place(1, 1), 150):
        wrong.append("no room")
    check("archived")
    until(lambda: not [each for each in c.findings() if each["kind"].startswith("backup")], 100, "the backup")
    c.stop(), c.restore(), c.recover("--no-replay"), check("restored")
    return ", ".join(wrong)


main(story, shards=1, program=OLD)
