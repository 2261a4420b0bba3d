#!/usr/bin/env python3
"""A customer is erased while the archive, put back from a copy, lacks the file of their order. The file is then copied in, as `status` asks.
After the erasure's 202 no answer may show the address (E2), and no file may hold it after `erase-within` (E3).

With --control the erasures come after the file is back. It needs `zstd`.
"""
from rig import *


def story(c):
    c.options.update({"archive": c.archive, "archive-after": "1s", "erase-within": "60s"})
    c.begin()
    old = c.archived(c.archive, *["old-%d" % n for n in range(10)])
    copy = c.folder("copy")
    copy_new(c.archive, copy)
    late = c.archived(c.archive, "once", "twice")
    away = put_back(c, copy)
    until(lambda: c.statuses(old) == {200: 10}, 20)
    c.charged([c.accepted("twice", "second")])
    erase = lambda: {name: c.insist("POST", "/v1/customers/%s/erase" % name, seconds=5) for name in ("once", "twice")}
    say("Reads of the two orders:", c.statuses(late), c.trouble())
    if not CONTROL:
        answers = erase()
    copy_new(away, c.archive)
    until(lambda: c.statuses(late) == {200: 2}, 60, "the orders to be back")
    if CONTROL:
        answers = erase()
    say("Erasures:", answers)
    erased = {name for name in answers if answers[name][0] == 202}
    until(lambda: not erased & streets_in(c.archive), 70)
    shown = [order["customer"] for order in late if order["customer"] in erased and "STREET" in json.dumps(c.read(order)[1])]
    kept = sorted(erased & streets_in(c.archive))
    say("Addresses shown:", shown, "In files:", kept, c.trouble())
    if shown or kept:
        return "after erasures that got 202, reads show the addresses of %s, and the archive holds those of %s" % (shown, kept)


main(story, shards=1)
