#!/usr/bin/env python3
"""The cluster's secret is lost, and the node gets a new one as its own message says. The backup then writes a whole new base under the new secret.
A restore to the latest state must work. --control lists the former secret in `old-cluster-secret`."""
from rig import *


def story(c):
    c.begin()
    orders = [c.reach(c.accepted("c%d" % n), charge="charged") for n in range(150)]
    c.backed_up()
    c.stop()
    say("shard 0 has", len(glob.glob(c.backup + "/*/orders-0/*/log/*/*/*.copy")), "segments under the former secret")
    if CONTROL:
        c.options["old-cluster-secret"] = c.options["cluster-secret"]
    else:
        os.remove(os.path.join(c.data(0), "cluster"))
    c.options["cluster-secret"] = secrets.token_hex(24)
    c.start()
    if not CONTROL:
        until(lambda: "set them all again" in str(call(PORT, "GET", "/readyz")[1]), 60, "the node to ask for the keys")
        c.run("settings", "--use-cluster-secret", "--cluster-secret", c.options["cluster-secret"], "--url", c.url(0), "storefront-key=" + c.storefront, "operator-key=" + c.operator)
    c.ready()
    orders += [c.reach(c.accepted("d%d" % n), charge="charged") for n in range(5)]
    until(lambda: time.sleep(3) or c.operate("status", "--check", check=False)[0] == 0, 150, "the all-clear")
    c.stop()
    code, text = c.restore(check=False)
    say("restore exits with %d: %s" % (code, text))
    if code:
        say("with --skip-damaged it reads and names", c.restore("--skip-damaged")[1].count("Skipped:"), "of those segments")
    c.recover("--replay")
    say("%d of %d orders are back" % (sum(bool(c.read(order, seconds=2)[1].get("lines")) for order in orders), len(orders)))
    if code:
        return "a sound backup is refused for a file that the restore does not need"


main(story, founders=1, shards=2)
