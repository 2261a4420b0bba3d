#!/usr/bin/env python3
"""`up` takes a key that is added to cluster.json, but keeps one that is then removed from it. --control replaces the key in one edit."""
from uprig import *

def story(c):
    old, new = c.stored()["storefront_key"], secrets.token_hex(24)
    for value in [new] if CONTROL else [old + "," + new, new]:
        c.edit("cluster.json", c.stored()["storefront_key"], value)
        c.down(); text = c.up()[1]; time.sleep(3)
        got = [c.insist("GET", c.path("ada"), bearer=key)[0] for key in (old, new)]
        say("cluster.json has", "NEW" if value == new else "OLD,NEW", "- old, new:", got, [line for line in text.splitlines() if "another" in line])
    return got[0] == 200 and "the key that was removed from cluster.json is still accepted after down and up"

with_up(story)
