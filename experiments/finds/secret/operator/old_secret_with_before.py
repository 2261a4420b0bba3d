#!/usr/bin/env python3
"""After a change of `cluster-secret`, neither secret restores a time before the change.

With --control the nodes restart with the same secret.
"""
from rig import *


def story(c):
    c.options["backup"] = c.backup
    c.begin()
    c.charged([c.accepted("ada", "basket-1")])
    c.backed_up()
    moment, old = now(), c.options["cluster-secret"]
    c.stop()
    c.options["old-cluster-secret"] = c.options["cluster-secret"]
    new = c.options["cluster-secret"] = old if CONTROL else secrets.token_hex(24)
    c.start(0, 1, 2)
    c.ready(0, 1, 2)
    c.charged([c.accepted("ada", "basket-2")])
    c.backed_up()
    c.stop()
    c.restore(nodes=[0])
    codes = []
    for name, secret in (("old", old), ("new", new)):
        c.options["cluster-secret"] = secret
        code, text = c.restore("--before", moment, nodes=[0], check=False)
        say("With the %s secret: exit %d:" % (name, code), text.splitlines()[0])
        codes.append(code)
    c.options["cluster-secret"] = old
    code, text = c.restore("--before", moment, "--skip-damaged", nodes=[0], check=False)
    say("With the old secret and --skip-damaged: exit %d, with %d files skipped" % (code, text.count("Skipped:")))
    if 0 not in codes:
        return "no file is damaged, and `restore --before` fails with the old secret and with the new"


main(story)
