#!/usr/bin/env python3
"""K73: the secret is changed by the steps of 0.4.0, without old-cluster-secret. The nodes must ask for it, and then have every setting.

--control restarts all nodes and keeps the secret.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "secret/access"))
from rig import *

bucket("127.0.0.1", PORT + 150)
with cluster() as c:
    c.must("settings", "archive=s3://orders/shop", f"archive-endpoint=http://127.0.0.1:{PORT + 150}", "archive-region=us-east-1",
           "archive-access-key=access", "archive-secret-key=-", "archive-after=1s", typed="hidden\n")
    orders = [c.place() for _ in range(20)]
    wait_for(lambda: c.metric("archive_orders_total") >= len(orders), "the orders to be archived", 90, 1)
    if CONTROL:
        for action in (c.stop, c.start):
            for n in range(3):
                action(n)
    else:
        old = c.secret
        for n in range(3):
            c.stop(n)
        c.edit("cluster-secret", secrets.token_hex(24))
        for n in range(3):
            (c.folder / f"data{n}/cluster").unlink()
            c.start(n)
        time.sleep(60)
        answers = [c.once("GET", "/readyz", node=n) for n in range(3)]
        say(*answers)
        if not all(answer.status == 503 and "--old-cluster-secret" in str(answer) for answer in answers):
            verdict(True, "the nodes don't ask for the former secret", "")
        c.edit("old-cluster-secret", old)
        for action in (c.stop, c.start):
            for n in range(3):
                action(n)
    c.ready()
    within(20, lambda: all(c.once("GET", path_of(order)).status == 200 for order in orders), 1)
    unread = sum(c.once("GET", path_of(order)).status != 200 for order in orders)
    say(*(line for line in c.run("status").stdout.splitlines() if "The archive" in line))
    change = c.run("settings", "storefront-key=-", typed=secrets.token_hex(24) + "\n")
    say("settings storefront-key=-: exit", change.returncode, change.stderr.strip())
    verdict(unread or change.returncode, f"{unread} of {len(orders)} archived orders can't be read, and replacing a key exits {change.returncode}",
            "archived orders read, and settings change")
