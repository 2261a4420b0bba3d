"""A cluster is restored with --open-early. The backup's mount hangs while the nodes fetch their sealed files, and the operator mounts it anew.

The backup goes on, but the sealed files never come. With --control the mount fails for as long, and does not hang. Run it under `unshare -m`.
"""
from rig import *


def story(c):
    c.begin()
    orders = []
    while "Sealed" not in c.log(0):
        if len(orders) < 560:
            orders += parallel(lambda n: {name: value for name, value in c.accepted("c%d" % n, lines=large_lines(420)).items() if name in ("id", "customer")}, range(40), 4)
        else:
            c.accepted("small"), time.sleep(1)
    say(len(orders), "orders and", len(c.sealed(0)), "sealed files")
    backup = c.options["backup"] = c.backup
    c.operate("settings", "backup=" + backup)
    time.sleep(5), until(lambda: all(time.sleep(1.5) or "backup" not in json.dumps(c.findings()) for _ in range(3)), 150, "a base")
    c.stop(), c.restore("--open-early")
    mount = c.mount(backup, 1) if CONTROL else HungMount(backup)
    try:
        c.start(), time.sleep(30)
        subprocess.run(["umount", c.mounts.pop()], check=True) if CONTROL else mount.detach()
        say("the backup is mounted anew")
        c.ready(), c.operate("recover", "--replay")

        def answers():
            return collections.Counter(c.read(order, seconds=0)[0] for order in orders[:40:2])
        began = time.time()
        if until(lambda: time.sleep(3) or list(answers()) == [200], 150):
            return say("the old orders read after %d s" % (time.time() - began))
        say(c.operate("status", check=False)[1])
        say("old orders:", answers(), "a new order with a UUIDv4 key:", c.place("c1", str(uuid.uuid4()), seconds=5)[0], "and with a UUIDv7:", c.place("c1", uuid7(), seconds=5)[0])
        [c.processes[node].kill() for node in range(c.founders)], mount and mount.end(), c.kill(*range(c.founders))
        mount = None
        c.start(), c.ready()
        say("after a restart:", until(lambda: time.sleep(3) or list(answers()) == [200], 90) and answers())
    finally:
        mount and mount.end()
    return "150 s after the backup was mounted anew and the shard recovered, the sealed files have not come"


main(story, shards=1, founders=int(os.environ.get("NODES", "3")), backup=None)
