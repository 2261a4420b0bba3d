#!/usr/bin/env python3
"""An idle node stands still while its machine is cloned and the clone starts. The clone lacks the backup's mount. The original wakes, and renews its lease
for 20 s. Then the clone gets the mount. The original must stay open. --control wakes the original before the clone starts.
The clone's missing mount is in a mount namespace, which takes root."""
from rig import *


def story(c):
    c.begin()
    order = c.accepted("ada")
    c.watch(order, lambda view: view["charge"] == "charged" and not view.get("awaits_dispatch"))
    c.backed_up()
    time.sleep(15)
    c.processes[0].send_signal(signal.SIGSTOP)
    subprocess.run(["cp", "-a", "--sparse=always", c.data(0), c.data(5)], check=True)
    if CONTROL:
        c.processes[0].send_signal(signal.SIGCONT)
    config = os.path.join(c.dir, "clone.properties")
    with open(config, "w") as file:
        file.write(open(c.config(0)).read().replace(c.url(0), c.url(5)))
    os.chmod(config, 0o600)
    c.spawn(5, "-m", "sh", "-c", 'mount -t tmpfs none "$0" && exec "$@"', c.backup, LARKSPUR, "node", "--config", config, "--data-dir", c.data(5), program="unshare")
    reason = "holds its lease" if CONTROL else "store can't be read"
    say("the clone says:", until(lambda: reason in (text := c.operate("status", node=5, check=False)[1]) and text.split("\n\n")[0], 60, "the clone to wait"))
    c.processes[0].send_signal(signal.SIGCONT)
    time.sleep(20)
    say("reads from the original and the clone:", [c.read(order, node, seconds=0)[0] for node in (0, 5)])
    subprocess.run(["nsenter", "-m", "-t", str(c.processes[5].pid), "umount", "-l", c.backup], check=True)
    time.sleep(10)
    answers = [c.place("bo%d" % node, uuid7(), node, seconds=3)[0] for node in (0, 5)]
    say("new orders at the original and the clone:", answers, [line[25:] for node in (0, 5) for line in c.log(node).splitlines() if "is closed" in line])
    if answers[0] != 202:
        return "the clone has shut out a cluster that had been renewing its lease for 20 s"


main(story, founders=1, shards=1)
