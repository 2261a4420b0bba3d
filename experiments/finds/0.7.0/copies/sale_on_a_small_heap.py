#!/usr/bin/env python3
"""A plain sale on three nodes with the heap of a 2 GiB machine, checked by `verify`. --control gives them the default heap."""
from rig import *


def story(c):
    c.env["LARKSPUR_JAVA_OPTS"] = "-Xms256m -Xmx1g"
    c.begin()
    where = ["--url", ",".join(map(c.url, range(3))), "--operator-key", c.operator, "--storefront-key", c.storefront, "--payment-url", c.url(198),
             "--warehouse-url", c.url(199), "--history-dir", c.folder("histories")]
    say(c.run("load", "--workload", "plain", "--rate", "3000", "--duration", "40s", "--settle-timeout", "25s", *where, check=False, timeout=85)[1].splitlines()[-1][:1500])
    code, text = c.run("verify", *where, check=False, timeout=35)
    say(text[-700:])
    if code or len(c.running()) < 3:
        return "verify exited with %d, and nodes %s are running" % (code, c.running())


main(story, heap="" if CONTROL else "-Xms819m -Xmx819m")
