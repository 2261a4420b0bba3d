#!/usr/bin/env python3
"""The cluster's secret is lost, and the nodes get a new one as their own message says. Once `status --check` gives the all-clear, one file of the
archive is lost. Every order must still be read. --control lists the former secret in `old-cluster-secret`."""
from rig import *


def files(folder):
    return glob.glob(folder + "/**/orders/**/*.zst", recursive=True)


def story(c):
    c.options.update({"archive": c.archive, "archive-after": "2s"})
    c.begin()
    c.backed_up()
    orders, end = [], time.time() + 200
    while len(files(c.archive)) < 150 and time.time() < end:
        orders.append(c.accepted("c%d" % len(orders)))
        time.sleep(0.1)
    time.sleep(8)
    c.operate("settings", "archive-after=168h")
    c.stop()
    say(len(orders), "orders are in", len(files(c.archive)), "files")
    changed = time.time()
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
    until(lambda: c.operate("status", "--check", check=False)[0] == 0, 150, "the all-clear")
    say(c.operate("status")[1].splitlines()[0])
    old = [path for path in files(c.backup) if os.path.getmtime(path) < changed]
    say("%d of %d second copies are still under the former secret" % (len(old), len(files(c.backup))))
    if not old:
        return None
    os.remove(max((c.archive + path.split("archive-copy")[1] for path in old), key=os.path.getsize))
    failing = [order for order in orders if c.read(order, seconds=0.5)[0] != 200]
    if failing:
        time.sleep(40)
        failing = [order for order in failing if c.read(order, seconds=0.5)[0] != 200]
        say(c.operate("status")[1].split("\n\n")[0])
    if failing:
        return "after the all-clear, the loss of one file has cost %d orders" % len(failing)


main(story, founders=1, shards=4)
