#!/usr/bin/env python3
"""A customer whose 60 orders were archived at different times can't be erased if the bucket takes 40 ms for a request.
--control: the bucket answers at once. A customer with 15 orders in the same files is a second control."""
from base import *
import runpy


def story(c):
    bucket = runpy.run_path(os.path.join(FINDS, "operator", "bucket.py"))["Bucket"]()
    c.options.update(bucket.options("archive"))
    c.begin()
    orders = []
    for number in range(60):
        orders.append(c.accepted("regular", "k%d" % number))
        if number % 4 == 0:
            c.accepted("occasional", "k%d" % number)
        time.sleep(1.4)
    c.charged(orders)
    time.sleep(5)
    if not CONTROL:
        bucket.refuse = lambda request: time.sleep(0.04)
    say("15 orders:", c.insist("POST", "/v1/customers/occasional/erase"))
    for attempt in range(15):
        status, answer = c.ask("POST", "/v1/customers/regular/erase", node=attempt % 3)
        say("60 orders:", status, answer.get("detail", ""))
        if status != 503:
            break
        time.sleep(1)
    left = sum(bool(c.read(order)[1]["ship_to"]) for order in orders)
    say(left, "orders show their address")
    say([line for line in c.operate("status", check=False)[1].splitlines() if "rchive" in line])
    return status != 202 and "15 erasures in a row got 503 from a healthy cluster, and %d of 60 orders keep their address" % left


main(story, shards=1, archive_after="1s")
