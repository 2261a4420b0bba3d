#!/usr/bin/env python3
"""R1, E2: if the backup was catching up, `restore` prints when its last file was written, and not up to when the shard is back.

The bucket is down for a while, and then takes uploads at 8 Mbit/s. The nodes are lost 3 s later. The manual says to repeat
only the erasures from after the printed time, so an erased address comes back for good. With --control the backup catches up first.
"""
from bucket import *


def story(c):
    bucket = Bucket()
    c.options.update(bucket.options("backup"))
    c.begin()
    order, = c.charged([c.accepted("ada", "k")])
    c.backed_up()
    bucket.refuse = lambda request: (503, "SlowDown")
    c.charged([bulky(c, "c%d" % number, "k") for number in range(50)][-1:])
    if c.insist("POST", "/v1/customers/ada/erase")[0] != 202:
        raise SetupFailed("the erasure was refused")
    erased = now()
    time.sleep(10)
    files = len(bucket.files)
    bucket.refuse = lambda request: None if CONTROL else time.sleep(len(request.body) / 1e6)
    until(lambda: len(bucket.files) > files, 60, "the backup to go on")
    time.sleep(15 if CONTROL else 3)
    c.kill()
    time.sleep(3)
    printed = re.search(r"back as of (\S+) at the earliest", c.restore(source=c.options["backup"])[1])[1]
    c.recover()
    address = c.read(order)[1]["ship_to"]
    lead = (datetime.datetime.fromisoformat(printed) - datetime.datetime.fromisoformat(erased)).total_seconds()
    say("Erased at %s. `restore` says: back as of %s. The address reads %s" % (erased, printed, address))
    if lead > 0 and ADDRESS["line1"] in str(address):
        return "an erasure from %.0f s before the earliest printed time is undone" % lead


main(story, shards=1)
