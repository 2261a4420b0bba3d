#!/usr/bin/env python3
"""Copies of all folders that were taken between steps 2 and 3 of "Replacing a key" bring the old key back at the founders, whose files have only the new one.

guarantees.md says that "founders with the new key in their options shut the old one out". --control takes the copies before step 2.
Node 3 has joined. What it answers is printed, but not judged, since guarantees.md now admits that."""
from rig import *

def story(c):
    def up():
        c.start(0, 1, 2); time.sleep(3); c.start(3); c.ready(0, 1, 2, 3)
    def copy():
        c.stop()
        for n in range(4): subprocess.run(["cp", "-aL", c.data(n), c.data(n) + ".copy"], check=True)
        up()
    c.begin(); c.start(3); c.ready(3); c.charged([c.accepted("ada", "k")])
    old, new = c.storefront, secrets.token_hex(24)
    if CONTROL: copy()
    c.operate("settings", "storefront-key=%s,%s" % (old, new))
    if not CONTROL: copy()
    c.options["storefront-key"] = new
    c.operate("settings", "storefront-key=" + new)
    c.stop(); c.empty(0, 1, 2, 3)
    for n in range(4):
        os.rename(c.data(n) + ".copy", c.data(n)); c.run("restore", "--data-dir", c.data(n))
    c.start(0, 1, 2, 3)
    until(lambda: all(c.ask("GET", "/v1/settings", node=n)[0] == 200 for n in range(4)), 90, "the nodes"); time.sleep(10)
    say("recover:", c.operate("recover", check=False, timeout=60)[0], "readyz:", [call(PORT + n, "GET", "/readyz")[0] for n in range(4)])
    got = {name: [c.ask("GET", c.path("ada"), node=n, bearer=key)[0] for n in range(4)] for name, key in (("replaced", old), ("current", new))}
    say(got)
    if 200 in got["replaced"][:3]:
        return "founders that have only the new key in their options accept the replaced one"

main(story, shards=1)
