#!/usr/bin/env python3
"""T1, C2 (K83). Splits with many queued voids and notes and open orders, while the first node to log a division is killed."""
from stressrig import *
import collections

N = int(os.environ.get("ORDERS", 9000))


def script(folder):
    rig = Rig(folder, shards=1, retry_budget="3s", disk=None).up()
    rig.wait_until(rig.place(), lambda view: view["charge"] == "charged")
    place = lambda n: [path_of(v) for _, v in rig.many([("POST", f"/v1/customers/{uuid.uuid4()}/orders", basket(), "key") for _ in range(n)], 100)]
    rig.warehouse.faults({"fault": "refuse", "operation": "book"})
    paths = place(N)
    until(lambda: rig.backlog()["stuck"] == N, 120, "stuck")
    rig.payment.settings(capacity=100)
    rig.warehouse.faults({"fault": "refuse", "operation": "release"})
    say(collections.Counter(s for s, _ in rig.many([("POST", p + "/cancel", None, None) for p in paths[1000:]], 200)), rig.backlog())
    for to in range(2, 6):
        rig.ask("POST", "/v1/shards/split", {"to": to})
        if not CONTROL:
            stores = lambda: [len(os.listdir(n.dir / "stores")) for n in rig.nodes]
            before = stores()
            say("forked:", until(lambda: stores() != before, 25, pause=0.005), rig.ask("GET", "/v1/shards")[1])
            time.sleep(0.06 * (to - 1))
            for node in rig.nodes:
                node.signal(signal.SIGKILL)
            for node in rig.nodes:
                node.kill(), node.start()
        until(lambda: rig.ask("GET", "/v1/shards")[1].get("count") == to and all(n.ready() for n in rig.nodes), 30)
        say(rig.ask("GET", "/v1/shards")[1], rig.backlog())
    rig.payment.settings(capacity=100000)
    rig.warehouse.faults()
    say(rig.ask("POST", "/v1/replays", {}, {"Idempotency-Key": "r"})[:2])
    drained = until(lambda: all(rig.backlog()[k] == 0 for k in ("moving", "stuck", "finishing", "dead_letters")), 100)
    say(rig.backlog())
    released = lambda: call(rig.warehouse.port, "GET", "/sim/stats")[1]["results"].get("released", 0)
    drained = until(lambda: say("released", released()) or released() == N - 1000, 100, pause=10) and drained
    views = [v for _, v in rig.many([("GET", p, None, None) for p in paths], 30)]
    say(collections.Counter((v["status"], v["hold"], v["charge"]) for v in views))
    for sim in rig.payment, rig.warehouse:
        say(collections.Counter((l["operation"], l.get("result"), bool(l.get("reason"))) for l in sim.ledger()))
    say([l[:200] for n in rig.nodes for l in n.log.read_text().split("\n") if " ERROR " in l][:5])
    return not drained or any(v["status"] == "cancelled" and v["hold"] != "none" for v in views)


run(script)
