"""Payment is down and the warehouse is sound. After a cold start no note goes to the warehouse, so a pass gets 503 and no order becomes stuck.

--control leaves the cold start out.
"""
from rig import *

BUDGET = 10


def story(c):
    wait = lambda timeout: [{"name": "slip", "before": "payment", "timeout": timeout, "then": "pass"}]
    c.reach(c.place("warm"), lambda view: view["charge"] == "charged")
    passed = c.place("ada", waits=wait("1h"))
    c.kill("payment")
    time.sleep(8)
    if not CONTROL:
        c.kill(*c.live)
        c.start(*c.live)
        c.ready(*c.live)
    timed, plain = c.place("bo", waits=wait("2s")), c.place("cy")
    status, answer = c.insist("POST", c.path(passed, "/waits/slip/pass"), {}, limit=3 * BUDGET)
    say("the pass got", status, answer.get("code"))
    until(lambda: all(c.read(each)["status"] == "stuck" for each in (passed, timed, plain)), 2 * BUDGET, pause=1)
    for name, order in ("passed", passed), ("timed out", timed), ("plain", plain):
        say(name, brief(c.read(order)), "| calls at the warehouse:", len(c.ledger("warehouse", order)))
    if c.read(plain)["status"] != "stuck":
        raise SetupFailed("the plain order is not stuck")
    if status != 202 or c.read(timed)["status"] != "stuck":
        return "with a sound warehouse the pass got %d, and the order that timed out reads %s" % (status, c.read(timed)["status"])


main(story, retry_budget="%ds" % BUDGET)
