"""This one held. Passes, amendments, timeouts, renewals and a given-up challenge in an outage of $DOWN (payment), then a restore to before it.

--control leaves the outage out.
"""
from rig import *

DOWN = os.environ.get("DOWN", "payment")


def story(c):
    c.options["backup"] = c.folder("backup")
    c.begin()
    c.simulator("payment", "PUT", "settings", {"hold_lifetime_s": 80})
    wait = lambda before, timeout: [{"name": "w", "before": before, "timeout": timeout, "then": "pass"}]
    gates = "payment", "stock", "shipping", "confirm"
    orders = {how + "-" + gate: c.place(how + gate, waits=wait(gate, "55s" if how == "timeout" else "1h")) for gate in gates for how in ("pass", "amend", "timeout", "renew")}
    if DOWN == "payment":
        orders["challenge"] = c.place("challenge", payment_token="tok_challenge_pass", payment={"interactive": True, "tries": 2})
    began = time.time()
    time.sleep(10)
    moment = time.time()
    time.sleep(2)
    if not CONTROL:
        c.faults(DOWN, {"fault": "refuse"})
    for name, order in orders.items():
        if name.startswith(("pass", "amend")):
            c.insist("POST", c.path(order, "/waits/w/pass"), {"quantities": [1]} if name.startswith("amend") and "confirm" not in name else {})
    time.sleep(max(0, began + 88 - time.time()))
    before = {name: c.read(order) for name, order in orders.items()}
    c.kill(*c.live)
    c.faults(DOWN)
    shutil.rmtree(c.data(0))
    c.run("restore", "--from", c.options["backup"], "--before", rfc3339(moment), "--config", c.config(0), "--data-dir", c.data(0))
    c.start(0)
    c.ready(0)
    until(lambda: c.operate("recover", "--no-replay", check=False)[0] == 0, 100, "the recovery")
    wrong = []
    for name, order in orders.items():
        old, new = before[name], c.read(order)
        say(name, "|", old["status"], wait_of(old, "w").get("state"), old["total"], "->", new["total"], brief(new))
        if new["status"] == "pending" != old["status"] or old["status"] == "confirmed" != new["status"] or new["total"] != old["total"] or wait_of(old, "w").get("state") == "passed" != wait_of(new, "w")["state"]:
            wrong.append(name)
    for _ in range(4):
        for name, order in orders.items():
            view = c.read(order)
            if view["status"] == "stuck" or view["reason"] == "restored" or view["charge"] == "failed":
                c.insist("POST", c.path(order, "/replay"), key=uuid7(), operator=True)
            c.insist("POST", c.path(order, "/waits/payment/wake" if name == "challenge" else "/waits/w/pass"))
        time.sleep(3)
    for name, order in orders.items():
        view, taken = c.read(order), [line["contents"].get("amount") for line in c.ledger("payment", order) if line["result"] == "captured" and line["executed"] and not line["replayed"]]
        if view["charge"] != "charged" or taken != [view["total"]]:
            say(name, "ends as", brief(view), view["charge"], taken)
            wrong.append(name)
    if wrong:
        return "these went back, or were not charged their total once: %s" % wrong


main(story, begin=False, nodes=1, retry_budget="8s")
