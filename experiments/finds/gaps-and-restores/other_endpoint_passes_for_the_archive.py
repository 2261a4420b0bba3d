#!/usr/bin/env python3
"""`archive-endpoint` names a second store with a copy of the bucket, and then the first again. Nobody announces a move, so no order may go there.

With --control the copy has another prefix.
"""
from shop import *


def story(c):
    files = serve_bucket(c)
    rig.PORT += 1
    copy = serve_bucket(c)
    rig.PORT -= 1
    c.options.update({"archive": "s3://orders/a", "archive-endpoint": c.url(150), "archive-after": "1s"})
    c.begin(), c.bought("first"), time.sleep(8)
    prefix = "b" if CONTROL else "a"
    copy.update({prefix + name[1:]: data for name, data in files.items()})
    c.operate("settings", "archive=s3://orders/" + prefix, "archive-endpoint=" + c.url(151), "archive-secret-key=secret")
    orders = c.bought("ada", "bob", "cy")
    time.sleep(10)
    c.operate("settings", "archive=s3://orders/a", "archive-endpoint=" + c.url(150), "archive-secret-key=secret")
    if not until(lambda: c.statuses(orders) == {200: 3}, 20):
        return "the orders read %s" % c.statuses(orders)


main(story, shards=1)
