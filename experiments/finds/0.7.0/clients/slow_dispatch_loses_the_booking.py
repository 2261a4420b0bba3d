#!/usr/bin/env python3
"""The warehouse's adapter is built on the library, which keeps each booking until its dispatch. The warehouse is slow to start one parcel,
and the nodes close that dispatch's key meanwhile. A charged order's goods must still leave.

By default the start takes 25 s, which is longer than the nodes' call-timeout. With --kill it takes 4 s, and the shard's leader is killed.
With --control it takes 4 s, and nothing else happens.
"""
from fake_warehouse import FakeWarehouse
from rig import *

KILL = "--kill" in sys.argv


def story(rig):
    warehouse, starts = FakeWarehouse(PORT + 14), []

    def delay(verb, job):
        if verb == "start" and job["kind"] == "BOOK" and not starts:
            starts.append(job)
            return 4 if KILL or CONTROL else 25
        return 0
    warehouse.delay = delay
    rig.postgres()
    warehouse.adapter(rig, f"127.0.0.1:{PORT + 12}/postgres?user=adapter")
    rig.simulator("payment")
    rig.cluster(3 if KILL else 1, "--warehouse-key", PROVIDER, shards=1)
    order = rig.place("ada")
    leader = call("GET", rig.nodes[0] + "/v1/topology", key=STOREFRONT)[1]["shards"][0]["nodes"][0]
    within(60, lambda: starts, 0.02)
    until(lambda: starts, "the dispatch", 0)
    if KILL and not CONTROL:
        rig.kill(f"node-{leader}")
        rig.start_again(f"node-{leader}")
        rig.ready()

    done = lambda: not rig.read(order).get("awaits_dispatch")
    within(60, lambda: done() or rig.letters(order))
    for _ in range(2):
        if not done():
            print("Dead letters:", [letter["error"] for letter in rig.letters(order)], rig.replay(order))
            within(8, done)
    for request in warehouse.requests:
        print("The warehouse: %s of %s, which is then %s" % request)
    now, parcels = rig.read(order), warehouse.started(order["id"], "BOOK")
    kept = rig.sql("SELECT count(*) FROM jobs").strip()
    return now["charge"] == "charged" and len(parcels) != 1, (
        f"the order reads {now['status']} and {now['charge']}, the warehouse has {len(parcels)} parcels for it, and the adapter keeps {kept} bookings")


main(story)
