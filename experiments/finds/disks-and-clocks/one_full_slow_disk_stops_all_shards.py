#!/usr/bin/env python3
"""One failed node must not hold up the others (N1, N7), and reads must go on at storage_full (O2).
Under a light load, syncs on one node's stores/ begin to take $DELAY_MS (8000), and another program fills that disk. The other two nodes are sound.
--hang: the syncs hang. --control: the disk is only slow. --only-full: it is only full.
--all-short: the other two have only a fifth of their disks free, so they refuse orders too."""
from base import *
own_namespaces()


def story(c):
    equip(c, disks=True)
    c.data = lambda n: c.dir + "/disk-%d/data" % n
    for n in range(3): small_disk(c.folder("disk-%d" % n), "600m")
    c.begin()
    old, over = c.charged([c.accepted("c%d" % n, "k") for n in range(12)]), threading.Event()
    answered = {o["id"]: [] for o in old}
    def buyer(name):
        while not over.wait(.3):
            c.place(name, uuid7(), 0, 0, lines=[{"sku": "POT", "quantity": 1, "unit_price": 900, "metadata": {"n%d" % k: secrets.token_urlsafe(300) for k in range(16)}}])
    def reader(o):
        while not over.wait(.2):
            if c.read(o, 0, 0)[0] == 200: answered[o["id"]].append(time.time())
    for o in old:
        threading.Thread(target=buyer, args=(o["customer"],), daemon=True).start()
        threading.Thread(target=reader, args=(o,), daemon=True).start()
    time.sleep(8)
    if "--only-full" not in sys.argv: c.disk(1, HANG if "--hang" in sys.argv else DELAY, SYNC, c.data(1) + "/stores/*", int(os.environ.get("DELAY_MS", 8000)))
    leave = lambda n, mib: subprocess.run(["fallocate", "-l", str(shutil.disk_usage(c.data(n)).free - (mib << 20)), c.data(n) + "-filler"], check=True)
    if "--all-short" in sys.argv: leave(0, 120), leave(2, 120)
    if not CONTROL: leave(1, 25)
    began = time.time()
    time.sleep(int(os.environ.get("SECONDS_EACH", 45)))
    ended = time.time()
    gaps = sorted(round(max(b - a for a, b in zip(ts, ts[1:])), 1) for ts in ([began, *(t for t in times if began < t < ended), ended] for times in answered.values()))
    say("longest gaps between answered reads in %d s:" % (ended - began), gaps)
    say("node 1:", {probe: call(PORT + 1, "GET", probe, timeout=2)[0] for probe in ("/healthz", "/readyz")}, "; a new order:", c.place("new", "k", 0, 0)[1].get("code"))
    say(c.operate("status", check=False)[1])
    say("node 1 warns:", [line[:170] for line in c.log(1).splitlines() if ("WARN" in line or "ERROR" in line) and "reach" not in line][-4:])
    c.kill(1)
    killed = time.time()
    until(lambda: all(times[-1] > killed for times in answered.values()), 30)
    say("once node 1 is killed, all are answered within %.1f s" % (time.time() - killed))
    over.set()
    if gaps[-1] > 5: return "reads through a sound node stopped for up to %.0f s" % gaps[-1]


main(story, shards=int(os.environ.get("SHARDS", 6)))
