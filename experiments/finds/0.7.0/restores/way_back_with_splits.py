#!/usr/bin/env python3
"""The way back from version 7 to release 0.6.0 with two regions of payment, splits before and after the restore, a too early roll back,
a cold start, and a second raise. Every order must end charged once, at its right total, and dispatched. --control leaves the splits out."""
from rig import *

LINES = [{"sku": "A", "quantity": 2, "unit_price": 1000}, {"sku": "B", "quantity": 1, "unit_price": 500}]


def wait(name, before):
    return [{"name": name, "before": before, "timeout": "1h", "then": "cancel"}]


def story(c):
    wrong = []

    def step(*words, expect=0):
        code, text = c.operate(*words, check=False, timeout=70)
        say(*words, "->", code, " | ".join(text.splitlines()[-3:]))
        if expect is not None and code != expect:
            wrong.append("%s exited with %d" % (" ".join(words), code))
        return text

    def split(to):
        if not CONTROL:
            step("shards", "split", "--to", str(to))

    def restart(program):
        c.stop()
        c.program = program
        c.start()
        c.ready()

    c.spawn("second", "simulate", "payment", "--port", str(PORT + 17), "--data-dir", c.dir + "/second", program=LARKSPUR)
    c.options["payment-url"] += "," + c.url(17)
    c.options["quick-cold-start"] = None
    c.begin()
    restart(LARKSPUR)
    c.backed_up()
    moment = now()
    time.sleep(2)
    step("settings", "cluster-version=7")
    split(2)
    plain = [c.accepted("p%d" % n) for n in range(8)]
    waiting = [c.accepted("w%d" % n, lines=LINES, waits=wait("ship", "confirm")) for n in range(8)]
    amended = [c.accepted("a%d" % n, lines=LINES, waits=wait("grace", "shipping")) for n in range(8)]
    for order in waiting + amended:
        c.waiting(order)
    for order in amended:
        c.must("waits/grace/pass", order, {"quantities": [1, 0]})
    for order in plain + amended:
        c.reach(order, charge="charged")
    for port in (17, 18):
        call(PORT + port, "PUT", "/sim/faults", [{"fault": "refuse", "operation": "capture"}])
    parked = [c.accepted("u%d" % n) for n in range(8)]
    for order in parked:
        c.reach(order, status="confirmed")
    c.stop()
    for port in (17, 18):
        call(PORT + port, "PUT", "/sim/faults", [])
    c.restore("--before", moment)
    say(c.recover("--no-replay")[1])
    split(2)
    step("recover", "--no-replay")
    for order in parked[:2]:
        say(brief(c.read(order)[1]))
    held = [order for order in waiting if c.read(order)[1]["status"] not in ("cancelled", "confirmed")]
    c.stop()
    c.program = OLD
    c.start()
    time.sleep(12)
    say("too early:", [c.read(order, seconds=0)[0] for order in parked])
    say(c.operate("recover", check=False, timeout=8)[1][-300:])
    restart(LARKSPUR)
    step("recover", "--replay")
    for order in held:
        say(c.act("cancel", order)[0])
    until(lambda: "earlier release" not in step("recover"), 40, "the reservation to end")
    restart(OLD)
    split(4)
    later = [c.accepted("l%d" % n) for n in range(8)]
    for order in later:
        c.reach(order, charge="charged")
    for order in amended[:4]:
        c.must("refunds", order, {"amount": 100}, key=uuid7())
    step("settings", "waiting-limit=1000000")
    step("status", expect=None)
    restart(LARKSPUR)
    step("settings", "cluster-version=7")
    text = call(PORT + 17, "GET", "/sim/ledger")[1]
    ledger = c.ledger() + c.ledger("warehouse") + [json.loads(line) for line in text.splitlines()]
    for orders, total in ((plain + parked + later, 3998), (amended, 1000), (waiting, None)):
        for order in orders:
            lines = [line for line in ledger if line.get("order") == order["id"] and not line.get("replayed") and line["operation"] != "lookup"]
            got = [line["contents"]["amount"] for line in lines if line.get("result") == "captured"], sum(line.get("result") == "dispatched" for line in lines)
            if got != (([total], 1) if total else ([], 0)):
                wrong.append("%s: %s, %s" % (order["customer"], got, brief(c.read(order)[1])))
    return "; ".join(wrong)


main(story, program=OLD, shards=1, founders=1)
