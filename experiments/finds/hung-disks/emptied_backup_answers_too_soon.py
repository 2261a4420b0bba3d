#!/usr/bin/env python3
"""With backup-wait, the backup's disk is replaced by an empty one at the same path. One shard's new base is late (here its folder
can't be made, standing in for a large base). Orders that get 202 meanwhile must be restorable.

--control: no shard is late.  --new-path: the same late shard, but in a store under a new path, which the fix covers.
"""
from shoppers import *


def script(folder):
    store, fresh = folder / "backup", folder / "fresh"
    store.mkdir()
    rig = Rig(folder, disk=None, backup=store, backup_wait="true").up()
    cli = lambda *a: subprocess.run([os.environ["LARKSPUR"], *map(str, a)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=90)
    operator = ["--url", rig.nodes[0].url, "--operator-key", OPERATOR]
    for n in range(24):
        rig.place(f"c{n}")
    time.sleep(3)
    late = fresh / [*store.glob("*/orders-2"), *store.glob("*/orders/2")][0].relative_to(store)
    late.parent.mkdir(parents=True)
    if not CONTROL:
        late.touch()
    if "--new-path" in sys.argv:
        say(cli("settings", *operator, f"backup={fresh}").stdout[-300:])
        store = rig.options["backup"] = fresh
    else:
        store.rename(folder / "lost")
        fresh.rename(store)
    time.sleep(3)
    load = Shoppers(rig.nodes[0], 24)
    time.sleep(15)
    load.stop()
    print(rig.status())
    for node in rig.nodes:
        node.kill()
    for node in rig.nodes:
        node.wipe()
        if (obstacle := store / late.relative_to(fresh)).is_file():
            obstacle.unlink()
        config = folder / "node.properties"
        config.write_text("\n".join(a[2:] for a in node.arguments()[1:]))
        done = cli("restore", "--from", store, "--config", config, "--data-dir", node.dir)
        say("restore exits", done.returncode, done.stdout[-400:])
        if done.returncode:
            assert done.returncode == 1
            return bool(load.orders)
    for node in rig.nodes:
        node.start()
    until(lambda: rig.status().count(" ready ") >= 3, 60)
    say(cli("recover", *operator).stdout[-300:])
    return bool(load.unsettled(rig))


run(script)
