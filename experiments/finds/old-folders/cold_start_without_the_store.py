#!/usr/bin/env python3
"""The power is cut, and the backup's store or a provider is away afterwards. Sales and reads must go on, and 404s must return with the witness."""
from folders import *


def story(c):
    c.options["backup"] = c.backup
    if "--upgraded" in sys.argv:
        c.launcher = os.environ["OLD_LARKSPUR"]
    c.begin()
    c.launcher = LARKSPUR
    c.backed_up()

    def unmount():
        os.rename(c.backup, c.backup + ".away")
        os.mkdir(c.backup)

    def mount():
        shutil.rmtree(c.backup)
        os.rename(c.backup + ".away", c.backup)

    for name, away, back in (
            ("store", unmount, mount),
            ("warehouse", lambda: c.faults("warehouse", {"fault": "refuse"}), lambda: c.faults("warehouse")),
            ("lost-store", unmount, lambda: c.operate("settings", "backup=" + c.folder("other")))):
        order, = c.charged([c.accepted(name, "before")])
        unknown = dict(order, customer="nobody")
        c.kill()
        away()
        up(c, 0, 1, 2)
        time.sleep(4)
        new = c.accepted(name, "meanwhile")
        say(name, "away:", {
            "read": c.read(order)[0], "list": c.ask("GET", c.path(name))[0], "search": c.ask("GET", "/v1/orders/" + order["id"])[0],
            "repeat": c.place(name, "before")[0], "letters": c.ask("GET", "/v1/dead-letters")[0]})
        say(c.operate("status", check=False)[1][-500:])
        if (c.read(order)[0], c.read(unknown, seconds=0)[0]) != (200, 503):
            return "a known order must read 200, and an unknown one 503"
        back()
        if c.read(unknown, seconds=60)[0] != 404:
            return "no 404 though the %s is back" % name
        c.charged([new])


main(story)
