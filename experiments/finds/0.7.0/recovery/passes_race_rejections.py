"""Early passes race every kind of rejection while no provider takes notes. Usage: passes_race_rejections.py short|long [before|during|after]

The notes fail for less or for more than the retry budget. Stuck orders are then replayed, cancelled or left. The second word restores the node
to before, during or after the outage. No order may be charged, keep a hold or go back, and each repeat must get its first answer.
"""
from concurrent.futures import ThreadPoolExecutor
from rig import *

LONG, RESTORE = sys.argv[1] == "long", (sys.argv[2:] or [None])[0]
WAITS = [{"name": "late", "before": "confirm", "timeout": "1h", "then": "cancel"}]
GATE = [{"name": "gate", "before": "payment", "timeout": "1h", "then": "cancel"}]
shopper = lambda tries, timeout="1h": {"interactive": True, "tries": tries, "timeout": timeout}
NOW = {"decline": dict(payment_token="tok_decline"), "decline-try-left": dict(payment_token="tok_decline", payment=shopper(2)),
       "stock": dict(lines=[{"sku": "NONE", "quantity": 1, "unit_price": 500}]), "undeliverable": dict(ship_to=dict(ADDRESS, postal_code="00000")),
       "challenge-times-out": dict(payment_token="tok_challenge", payment=shopper(1, "3s")),
       "card-times-out": dict(payment_token="tok_decline", payment=shopper(2, "7s"))}
EARLIER = {"last-card": dict(payment_token="tok_decline", payment=shopper(2)), "second-card": dict(payment_token="tok_decline", payment=shopper(3)),
           "challenge-fails": dict(payment_token="tok_challenge", payment=shopper(1)), "renewal": dict(payment_token="tok_challenge", payment=shopper(1))}
RANK = {"pending": 0, "stuck": 1, "replaying": 1, "rejected": 2, "cancelled": 2, "confirmed": 2}


def story(c):
    c.options.update(backup=c.folder("backup"))
    c.begin()
    pool, flags, orders = ThreadPoolExecutor(40), [], []
    c.simulator("warehouse", "PUT", "stock/NONE", {"units": 0})

    def place(kind, content, ending):
        orders.append(dict(c.place("%s-%s" % (kind, ending), waits=WAITS, **content), kind=kind, ending=ending, seen=[], sent=[], line=""))
        return orders[-1]

    def send(order, path, body=None, key=None, limit=3):
        status, answer = c.insist("POST", c.path(order, path), body, key, limit=limit, operator=path == "/replay")
        if path != "/replay":
            order["sent"].append((path, body, key, status))
        return status

    def look(when):
        say("--", when)
        for order in orders:
            view = c.read(order)
            line = "%s %s hold=%s %s %s" % (view["status"], view["reason"], view["hold"], view["charge"], [(w["name"], w["state"], w.get("needs")) for w in view["waits"]])
            if line != order["line"]:
                print("   %-30s %s" % (order["customer"], line))
            order["line"] = line
            for earlier in order["seen"]:
                if RANK[view["status"]] < RANK[earlier["status"]] or (RANK[earlier["status"]] == 2 and (view["status"], wait_of(view, "late")["state"]) != (earlier["status"], wait_of(earlier, "late")["state"])):
                    flags.append(order["customer"] + " went back")
            order["seen"].append(view)

    endings = ["replay", "cancel", "leave"]
    c.simulator("payment", "PUT", "settings", {"hold_lifetime_s": 100})
    for ending in endings:
        for kind, content in EARLIER.items():
            order = place(kind, content, ending)
            view = c.reach(order, lambda view: wait_of(view, "payment").get("state") == "open")
            if kind == "renewal" and LONG:
                c.simulator("payment", "POST", "challenges", {"payment_reference": view["payment_reference"], "passed": True})
                send(order, "/waits/payment/wake")
                c.reach(order, lambda view: wait_of(view, "late")["state"] == "open")
    c.simulator("payment", "PUT", "settings", {"hold_lifetime_s": 600000})
    time.sleep(20)
    moments = {"before": time.time()}
    time.sleep(3)
    c.faults("payment", {"fault": "slow", "operation": "authorize", "delay_ms": 3500})
    if LONG:
        c.reach(orders[-1], lambda view: view["replays"] == 1, 100)
        time.sleep(.7)
    c.faults("payment", {"fault": "slow", "operation": "authorize", "delay_ms": 1500}, {"fault": "refuse", "operation": "void"})
    c.faults("warehouse", {"fault": "refuse", "operation": "unbook"}, {"fault": "refuse", "operation": "release"})
    for order in list(orders):
        background(send, order, "/waits/late/pass", {}, limit=0)
    for ending in endings:
        for kind, content in NOW.items():
            background(send, place(kind, content, ending), "/waits/late/pass", {}, limit=0)
    for order in orders:
        if order["kind"] in ("last-card", "second-card"):
            background(send, order, "/waits/payment/pass", {"payment_token": "tok_decline_2"}, uuid7(), limit=25)
        if order["kind"] == "challenge-fails":
            c.simulator("payment", "POST", "challenges", {"payment_reference": c.read(order)["payment_reference"], "passed": False})
            send(order, "/waits/payment/wake")
    time.sleep(24 if LONG else 5)
    moments["during"] = time.time()
    look("in the outage")
    time.sleep(2)
    for provider in SIMULATORS:
        c.faults(provider)
    list(pool.map(lambda order: send(order, "/waits/late/pass", {}, limit=60), orders))
    time.sleep(4)
    look("after the outage")
    list(pool.map(lambda order: order["ending"] != "leave" and send(order, "/" + order["ending"], None, uuid7() if order["ending"] == "replay" else None, 30), orders))
    time.sleep(8)
    look("after replays and cancellations")
    if RESTORE:
        time.sleep(3)
        c.kill(0)
        shutil.rmtree(c.data(0))
        c.run("restore", "--from", c.options["backup"], "--config", c.config(0), "--data-dir", c.data(0),
              *(["--before", rfc3339(moments[RESTORE]), "--trust-clocks"] if RESTORE in moments else []))
        c.start(0)
        c.ready(0)
        say(c.operate("recover", "--replay")[1])
        time.sleep(6)
        for order in orders:
            order["seen"] = [view for view in order["seen"] if "waits" in c.read(order)]
        orders[:] = [order for order in orders if c.read(order).get("waits") or print("   lost", order["customer"], brief(c.read(order)))]
        look("after the restore")
    for order in orders:
        for path, body, key, first in list(order["sent"]):
            if first == 202 and path.endswith("pass") and (now := c.insist("POST", c.path(order, path), body, key, limit=5))[0] != 202:
                flags.append("%s: the repeat of %s got %s" % (order["customer"], path, now[1].get("code")))
        view, results = c.read(order), [line.get("result") for line in c.ledger("payment", order)]
        if "captured" in results or view["status"] == "confirmed" or (RANK[view["status"]] == 2 and view["hold"] != "none"):
            flags.append("%s: %s %s" % (order["customer"], brief(view), results))
    return "\n".join(flags)


main(story, begin=False, nodes=1, retry_budget="12s")
