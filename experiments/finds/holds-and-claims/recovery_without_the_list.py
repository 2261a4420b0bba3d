#!/usr/bin/env python3
"""An adapter lacks /v1/returned-refunds, which is optional, and the node is restored. It answers that route with the status that is given, or it
`hangs`, or it `hangs-up`, as a handler does that throws. --control answers 404."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "changes-and-keys"))
from rig import *


def unknown_route():
    if "hangs" in sys.argv:
        time.sleep(600)
    return 404 if CONTROL else int(sys.argv[-1])


def story(c):
    c.options["backup"] = c.backup
    c.payment.rule = lambda operation, body: unknown_route() if operation == "returned-refunds" else None
    c.begin()
    order, = c.charged([c.accepted("ada", "k")])
    time.sleep(6)
    c.kill()
    c.restore()
    c.start(0)
    c.ready(0)
    say(c.operate("recover", check=False, timeout=90)[1][-400:])
    answers = c.read(order)[0], c.place("bob", "k", seconds=5)[0]
    if answers != (200, 202):
        return "90 s after `recover`, a read and a new order get %d and %d" % answers


main(story, founders=1, shards=1, proxied=True)
