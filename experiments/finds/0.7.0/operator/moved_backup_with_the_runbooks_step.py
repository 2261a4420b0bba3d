#!/usr/bin/env python3
"""One bit of one file of the archive flips. The backup then gets a new place. Once `status --check` gives the all-clear, the operator deletes
`archive-copy/` in the old place, as docs/archive.md says. Every order must still be read. --control leaves the backup where it is."""
from rig import *


def files(folder):
    return glob.glob(folder + "/**/orders/**/*.zst", recursive=True)


def story(c):
    c.options.update({"archive": c.archive, "archive-after": "5s"})
    c.begin()
    c.backed_up()
    orders = [c.accepted("c%d" % n) for n in range(20)]
    until(lambda: files(c.archive), 60, "the archive")
    time.sleep(20)
    damaged = max(files(c.archive), key=os.path.getsize)
    flip(damaged, 0.5)
    if not CONTROL:
        new = c.folder("new-backup")
        c.operate("settings", "backup=" + new)
        time.sleep(5)
        if not until(lambda: time.sleep(2) or c.operate("status", "--check", check=False)[0] == 0, 75):
            say("no all-clear:", c.operate("status")[1].split("\n\n")[0])
            name = "/archive-copy" + damaged[len(c.archive):]
            os.makedirs(os.path.dirname(new + name), exist_ok=True)
            shutil.copy(c.backup + name, new + name)
            until(lambda: time.sleep(2) or c.operate("status", "--check", check=False)[0] == 0, 200, "the all-clear after the runbook's step")
        checks = [time.sleep(5) or c.operate("status", "--check", check=False) for _ in range(2)]
        say("then, status says:", {text.splitlines()[0] for _, text in checks})
        say("the archive has %d files of orders, and the new place has second copies of %d" % (len(files(c.archive)), len(files(new))))
        say("the nodes logged:", [line[25:] for node in range(3) for line in c.log(node).splitlines() if "second copy" in line or "damaged" in line])
        if any(code for code, _ in checks):
            raise SetupFailed('the all-clear has gone')
        shutil.rmtree(c.backup + "/archive-copy")
    failing = [order for order, (status, _) in zip(orders, parallel(lambda order: c.read(order, seconds=10), orders, 20)) if status != 200]
    say(c.operate("status")[1].split("\n\n")[0])
    if failing:
        return "one damaged file has cost %d of %d orders" % (len(failing), len(orders))


main(story, shards=1)
