#!/usr/bin/env python3
"""Six nodes have split two shards into four. The backup moves to a new store, which takes shard 3's log but not its base. That stands for a
first base that is slow. Shards 0 and 2 are on nodes 0 to 2. docs/backup.md says that `backup-wait` holds every order until the store has a base of every shard, and that
a node exits with 75 meanwhile. With --control the store takes that base too."""
import glob, zlib
from rig import *


def story(c):
    c.begin()
    c.operate("shards", "split", "--to", "4")
    until(lambda: not c.insist("GET", "/v1/nodes")[1]["moves"]["groups"], 30, "the moves to end")
    shards = c.insist("GET", "/v1/topology", bearer=c.storefront)[1]["shards"]
    c.backed_up()
    store = c.folder("new-store")
    blocks, blocking = [], [] if CONTROL else [True]

    def block_bases():
        while blocking:
            for chain in glob.glob(store + "/*/orders-3/*"):
                if not os.path.exists(chain + "/bases"):
                    open(chain + "/bases", "w").close()
                    blocks.append(chain + "/bases")
            time.sleep(0.002)
    threading.Thread(target=block_bases, daemon=True).start()
    c.options.update({"backup": store, "backup-wait": "true"})
    c.operate("settings", "backup=" + store, "backup-wait=true")
    time.sleep(8)
    names = [name for name in ("c%d" % n for n in range(999)) if shards[0]["first_bucket"] <= zlib.crc32(name.encode()) % 65536 <= shards[0]["last_bucket"]]
    orders = [order for status, order in parallel(lambda name: c.place(name, uuid7(), seconds=5), names[:10]) if status == 202]
    say("shard 0 has accepted %d of 10 orders, with backup-wait" % len(orders))
    say([line.strip() for line in c.operate("status", check=False)[1].splitlines() if "ackup" in line])
    c.stop()
    codes = [c.processes[node].returncode for node in shards[0]["nodes"]]
    say("shard 0's nodes have exited with", codes, "of", [c.processes[node].returncode for node in range(6)])
    blocking.clear()
    time.sleep(0.1)
    for block in blocks:
        os.remove(block)
    if not CONTROL and glob.glob(store + "/*/orders-3/*/bases/*/manifest"):
        raise SetupFailed("shard 3's base got through")
    c.founders = 3
    code, text = c.restore(source=store, check=False)
    say("restore exits with", code, text)
    if code:
        skipped, text = c.restore("--skip-damaged", source=store, check=False)
        say("with --skip-damaged:", skipped, text)
        if not skipped:
            say(c.recover("--replay", "--accept-loss", check=False))
            say("%d of those orders are back" % sum(bool(c.read(order)[1].get("lines")) for order in orders))
    return code and orders and not any(codes) and "orders got 202 with backup-wait, and their nodes exited with 0, yet `restore` refuses the store"


main(story, founders=6, shards=2)
