#!/usr/bin/env python3
"""On 0.4.0 (OLD_LARKSPUR): steps 2 and 3 of a replacement, and then NEW leaks and is replaced by THIRD. The cluster is then upgraded.

The upgraded founders call NEW a key that the cluster never had, stay unready and answer 503 to THIRD.
With --restarted, founder 2 was restarted once on 0.4.0, and the upgrade brings NEW back. --control puts THIRD in the files."""
from rig import *

def story(c):
    c.program = os.environ["OLD_LARKSPUR"]; c.begin(); c.charged([c.accepted("ada", "k")])
    old, new, third = c.storefront, secrets.token_hex(24), secrets.token_hex(24)
    c.operate("settings", "storefront-key=%s,%s" % (old, new))
    c.options["storefront-key"] = third if CONTROL else new
    c.operate("settings", "storefront-key=" + third)
    if "--restarted" in sys.argv: c.stop(2); c.start(2); c.ready(2); time.sleep(3)
    look = lambda: {name: [c.ask("GET", c.path("ada"), node=n, bearer=key)[0] for n in range(3)] for name, key in (("leaked", new), ("current", third))}
    good = {"leaked": [401] * 3, "current": [200] * 3}
    until(lambda: look() == good, 10, "the replacement")
    c.program = LARKSPUR
    for n in range(3):
        c.stop(n); c.start(n); until(lambda: call(PORT + n, "GET", "/readyz")[0] == 200, 35); time.sleep(3)
        got = look(); say("node", n, "upgraded:", got, call(PORT + n, "GET", "/readyz")[1].get("detail", "ready"))
        if got != good: return "the upgrade brought the leaked key back" if 200 in got["leaked"] else "the upgraded founder refuses the current key"

main(story, shards=1)
