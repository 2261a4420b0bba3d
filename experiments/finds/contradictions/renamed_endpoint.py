#!/usr/bin/env python3
"""One store gets a second name. The move is announced, the cluster is restored to before it, and the archive goes on to a folder."""
from common import *


def story(c):
    files = serve_bucket(c)
    c.options.update({"archive": "s3://orders/a", "archive-after": "1s", "backup": c.backup})
    c.begin()
    orders = []

    def archives(who):
        orders.extend(c.bought(who))
        return bool(until(lambda: any(b"STREET-%s-END" % who.encode() in unzstd(data) for name, data in list(files.items()) if name.endswith(".zst")), 20))
    name = lambda url: c.operate("settings", "archive-endpoint=" + url, "archive-secret-key=secret")
    announce = lambda: c.announce("s3://orders/a", create=lambda name: files.update({"a/" + name: b""}))
    expect("Archives at first", archives("ada"), True)
    time.sleep(3)
    moment = now()
    name("http://localhost:%d" % (PORT + 150))
    expect("Archives unannounced", archives("bob"), False)
    say(c.trouble()), announce()
    expect("Archives once announced", archives("cy"), True)
    time.sleep(3), c.stop(), c.restore("--before", moment), say(c.recover())
    expect("Archives after the restore", archives("di"), True)
    say(c.trouble(), [name for name in files if "move" in name])
    for path, data in list(files.items()):
        os.makedirs(os.path.dirname(c.archive + path[1:]), exist_ok=True)
        pathlib.Path(c.archive + path[1:]).write_bytes(data)
    c.operate("settings", "archive=" + c.archive), c.announce(c.archive)
    orders += c.archived(c.archive, "ed")
    expect("Reads", c.statuses(orders), {200: 5})
    return verdict()


main(story, founders=1, shards=1)
