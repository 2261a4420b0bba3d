#!/usr/bin/env python3
"""Both copies of one part of a sealed file are damaged in the newest base, and the base before it does without that file. The nodes notice the damage.
The cluster runs for longer than `backup-keep`, and is then restored. That restore must have all the orders.
--control damages a part that is not of a sealed file. --restore-first runs `restore --skip-damaged` right after the damage, and passes.
The nodes sample about one part in twenty a minute, and the script exits with 2 if they hit this one. It takes about six minutes, with the usual size of cuts."""
from rig import *


def bases(c):
    return sorted(map(os.path.dirname, glob.glob(c.backup + "/*/orders-0/*/bases/*/manifest")), key=lambda path: os.path.getmtime(path + "/manifest"))


def story(c):
    c.begin()
    c.backed_up()
    orders = []
    while not c.sealed(0) and len(orders) < 2000:
        orders += parallel(lambda n: c.accepted("c%d" % n, lines=large_lines(200)), range(len(orders), len(orders) + 50), 3)
    until(lambda: "Sealed " in c.log(0), 90, "a seal")
    sealed_at = time.time()
    say(len(orders), "orders, and", len(c.sealed(0)), "sealed files")
    base = until(lambda: [each for each in bases(c) if os.path.getmtime(each + "/part-0") > sealed_at], 300, "a base with the sealed files")[0]
    time.sleep(3)
    count = len(glob.glob(base + "/part-*.copy"))
    part = "%s/part-%d" % (base, 0 if CONTROL else count - 3)
    older = [each for each in bases(c) if each != base]
    flip(part), flip(part + ".copy")
    say("damaged", os.path.relpath(part, c.backup), "of", count)
    if "--restore-first" in sys.argv:
        c.stop()
        say(c.restore("--skip-damaged")[1])
        c.recover("--replay")
        if any(c.read(order)[0] != 200 for order in orders[::20]):
            raise SetupFailed("the first restore lacks orders")
    until(lambda: not any(glob.glob(each + "/manifest") for each in older + [base]), 480, "the old bases to expire")
    for line in c.log(0).splitlines():
        if "damaged" in line:
            say("the node logged:", line[:330])
    until(lambda: time.sleep(3) or c.operate("status", "--check", check=False)[0] == 0, 40)
    say(c.operate("status")[1].split("\n\n")[0])
    c.stop()
    if not CONTROL and "A new base is being written" in c.log(0) and "The files before that base are kept" not in c.log(0):
        raise SetupFailed("the sampling has hit the damaged part, so run it again")
    code, text = c.restore(check=False)
    say("restore exits with %d: %s" % (code, text))
    if code:
        say(c.restore("--skip-damaged")[1])
    say(c.recover("--replay", "--forget-lost-orders", "--accept-loss")[1].splitlines()[-1])
    lost = [order for order in orders if not c.read(order, seconds=2)[1].get("lines")]
    if lost:
        return "%d of %d orders have lost their baskets, by damage that the cluster knew of before it deleted the sound base" % (len(lost), len(orders))


main(story, founders=1, shards=1, backup_keep="60s")
