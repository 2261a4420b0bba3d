#!/usr/bin/env python3
"""While a shard archives a batch a second, the erasure of a customer with 28 archived orders never answers, and keeps reading the
bucket (40 ms a request) after its caller has gone. --control: no other orders are placed meanwhile."""
from base import *
import runpy


def story(c):
    bucket = runpy.run_path(os.path.join(FINDS, "operator", "bucket.py"))["Bucket"]()
    c.options.update(bucket.options("archive"))
    c.begin()
    orders = c.charged([time.sleep(1.5) or c.accepted("regular", "k%d" % number) for number in range(28)])
    time.sleep(5)
    own, reads, stop = {name for name in bucket.names("") if "/orders/" in name}, [], threading.Event()
    bucket.refuse = lambda request: time.sleep(0.04) or (reads.append(1) if request.name in own else None)
    def others():
        while not CONTROL and not stop.wait(0.1): c.place(secrets.token_hex(5), "k")
    threading.Thread(target=others, daemon=True).start()
    time.sleep(4)
    status, answer = call(PORT, "POST", "/v1/customers/regular/erase", headers={"Authorization": "Bearer " + c.operator}, timeout=60)
    say("the erasure:", status, answer, "after", len(reads), "reads of its", len(own), "files")
    reads.clear()
    time.sleep(10)
    say(len(reads), "more reads in the 10 s after its caller had gone")
    left = sum(bool(c.read(order)[1]["ship_to"]) for order in orders)
    stop.set()
    return status == 0 and "the erasure got no answer in 60 s, and %d of 28 orders keep their address" % left


main(story, shards=1, archive_after="1s")
