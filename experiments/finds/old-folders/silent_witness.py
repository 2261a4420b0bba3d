#!/usr/bin/env python3
"""K5: all nodes start on old folders while the providers are down. No read, search or export may deny the later order, and new ones are accepted.

With --control the nodes start on their own folders.
"""
from folders import *


def story(c):
    c.begin()
    stop_and_copy(c, ".old", 0, 1, 2)
    later, = c.charged([c.accepted("ada", "k")])
    c.kill()
    if not CONTROL:
        put_back(c, ".old", 0, 1, 2)
    for provider in c.simulators:
        c.faults(provider, {"fault": "refuse"})
    up(c, 0, 1, 2)
    time.sleep(5)
    answers = [c.ask("GET", path) for path in (c.path("ada", later["id"]), "/v1/orders/" + later["id"], "/v1/orders")]
    say("read, search and export:", [status for status, _ in answers])
    if any(status != 503 and not (status == 200 and later["id"] in json.dumps(body)) for status, body in answers):
        return "an accepted order was denied"
    meanwhile = c.accepted("ada", "meanwhile")
    if c.read(meanwhile, seconds=0)[0] != 200:
        return "a new order can't be read"
    for provider in c.simulators:
        c.faults(provider)
    time.sleep(3)
    c.operate("recover")
    c.charged([later, meanwhile])


main(story)
