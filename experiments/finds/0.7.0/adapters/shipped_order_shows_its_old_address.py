#!/usr/bin/env python3
"""An order gets a new address, and is charged and shipped there. The nodes and the database of the warehouse's adapter, which is built on the
library, are restored to a time before that. The order must show the new address or none, and not the one that its parcel did not go to.

With --control only the nodes are restored.
"""
from fake_warehouse import FakeWarehouse
from rig import *


def story(rig):
    warehouse = FakeWarehouse(PORT + 14)
    rig.postgres()
    warehouse.adapter(rig, f"127.0.0.1:{PORT + 12}/postgres?user=adapter")
    rig.simulator("payment")
    (rig.dir / "backup").mkdir()
    rig.cluster(1, "--warehouse-key", PROVIDER, "--backup", rig.dir / "backup", shards=1)
    order = rig.place("ada", basket() | {"waits": [{"name": "grace", "before": "shipping", "timeout": "1h", "then": "pass"}]})
    until(lambda: rig.read(order)["waits"][0]["state"] == "open", "the wait")
    until(lambda: " s behind" in rig.command("status"), "the backup")
    time.sleep(3)
    rig.dump_adapter()
    moment = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    time.sleep(2)
    assert rig.change(order, "/waits/grace/pass", {"ship_to": SHIP_TO | {"line1": "2 New Road"}})[0] == 202
    until(lambda: (now := rig.read(order))["charge"] == "charged" and not now.get("awaits_dispatch"), "the dispatch")
    if not CONTROL:
        rig.kill("warehouse")
        rig.run(rig.pg_programs / "psql", *rig.pg_where, "-q", "-f", rig.dir / "dump.sql")
        rig.sql("DELETE FROM fences")
        rig.start_again("warehouse")
    rig.restore_node(moment, 1)
    now = rig.read(order)
    shown = (now["ship_to"] or {}).get("line1")
    parcels = [job["body"]["ship_to"]["line1"] for job in warehouse.started(order["id"], "BOOK")]
    return shown == SHIP_TO["line1"], f"the order reads {now['status']} with the address {shown}, and its parcel went to {parcels}"


main(story)
