#!/usr/bin/env python3
"""With --service-nodes, stock's nodes are frozen while orders are placed and cancelled, and the customers of the free ones erased.
Shipping itself notes each cancellation. Once stock is back, it books those orders, with the erased addresses.
--control: nothing is frozen, and the orders wait at stock because the warehouse refuses reservations."""
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "changes-and-keys"))
from rig import *

COUNT = int(os.environ.get("ORDERS", "40000"))


def story(c):
    c.begin()
    c.charged(parallel(lambda n: c.accepted("warm%d" % n, "k"), range(200)))
    if CONTROL:
        c.faults("warehouse", {"fault": "refuse", "operation": "reserve", "match": "TEAPOT"})
    else:
        for node in 3, 4, 5: c.processes[node].send_signal(signal.SIGSTOP)
    orders = parallel(lambda n: c.accepted("c%d" % n, "k", adjustments=[{"kind": "discount", "amount": -3998 if n % 5 == 0 else -1}]), range(COUNT))
    cancelled = [o for o, (status, _) in zip(orders, parallel(lambda o: c.act("cancel", o), orders[:200])) if status == 202]
    erased = {o["customer"] for o in cancelled if o["total"] == 0 and c.insist("POST", "/v1/customers/%s/erase" % o["customer"])[0] == 202}
    time.sleep(10)
    noted = {l["order"] for l in c.ledger("warehouse") if l["contents"].get("reason") == "cancelled" and l["status"] == 200}
    say(len(cancelled), "cancellations and", len(erased), "erasures got 202; shipping has noted", len(noted))
    c.faults("warehouse")
    for node in 3, 4, 5: c.processes[node].send_signal(signal.SIGCONT)
    until(lambda: not any(c.insist("GET", "/v1/cluster")[1]["backlog"][k] != 0 for k in ("moving", "finishing")), 150, "the backlog to drain")
    lines = [l for l in c.ledger("warehouse") if l["executed"] and l["order"] in noted]
    booked = [l for l in lines if l["operation"] == "book"]
    leaked = [l for l in booked if l["contents"]["customer"] in erased and l["contents"].get("ship_to")]
    say(collections.Counter(l["operation"] for l in lines), leaked[:1])
    return booked and "%d orders were booked 10 s after shipping had noted their cancellation, %d with an erased address" % (len(booked), len(leaked))


main(story, founders=6, shards=1, service_nodes="intake=0+1+2,payment=0+1+2,shipping=0+1+2,stock=3+4+5")
