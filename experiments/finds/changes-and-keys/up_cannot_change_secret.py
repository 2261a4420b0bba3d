#!/usr/bin/env python3
"""docs/security.md's steps for a new secret fail for a cluster of `up`, which rewrites secrets.properties without old-cluster-secret.
0.4.0's steps (delete the file `cluster`) are then tried too. --control keeps the secret."""
from uprig import *

def story(c):
    old, c.storefront, c.operator = (c.stored()[name] for name in ("cluster_secret", "storefront_key", "operator_key"))
    order = c.accepted("ada", "k"); new = old if CONTROL else secrets.token_hex(24)
    c.down()
    c.edit("secrets.properties", old, new + "\nold-cluster-secret=" + old); c.edit("cluster.json", old, new)
    code, text = c.up(check=False)
    say("the manual's steps:", code, text[-500:] if code else "", "| old-cluster-secret kept:", "old-" in open(c.home + "/secrets.properties").read())
    if code:
        c.down(); os.remove(c.stored()["nodes"][0]["data_dir"] + "/cluster")
        code, text = c.up(check=False, timeout=60)
        say("without the file `cluster`:", code, text[-500:] if code else "", call(PORT, "GET", "/readyz"))
    return c.read(order, seconds=3)[0] != 200 and "`up` can't start the cluster with a new secret"

with_up(story)
