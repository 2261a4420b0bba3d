#!/usr/bin/env python3
"""R2: with --service-nodes, `backup-wait` gives 202 to orders that a restore drops, until every service has shipped since the last `recover`.

After a restore, the bucket takes no files of payment's group, as if payment's new machines could not reach it. Intake's files arrive, so orders get 202.
A second restore then ignores them. With --control the same fault begins 10 s after `recover`.
"""
from bucket import *


def story(c):
    bucket = Bucket()
    c.options.update(bucket.options("backup"))
    c.begin()
    c.charged([c.accepted("first", "k")])
    c.backed_up()
    c.kill()
    c.restore(source=c.options["backup"])
    fault = lambda request: (503, "SlowDown") if "/payment-" in request.name else None
    if not CONTROL:
        bucket.refuse = fault
    c.recover()
    time.sleep(10)
    bucket.refuse = fault
    answers = [c.place("c%d" % number, "k", seconds=0) for number in range(20)]
    orders = [order for status, order in answers if status == 202]
    time.sleep(5)
    c.kill()
    bucket.refuse = lambda request: None
    say(c.restore(source=c.options["backup"])[1].splitlines()[-4])
    c.recover()
    reads = [c.read(order) for order in orders]
    say(len(orders), "accepted:", collections.Counter((status, order.get("status"), "lines" if order.get("lines") else "no lines") for status, order in reads))
    lost = sum(not order.get("lines") for _, order in reads)
    if lost:
        return "%d of %d orders that got 202 under backup-wait are lost, or have lost their baskets" % (lost, len(orders))


main(story, shards=1, service_nodes="payment=0+1+2", backup_wait="true")
