"""Passes at a full backlog, with $DOWN (payment, or both) down. They must not overfill it, a late one must be taken, and each order must be charged once."""
from rig import *

LIMIT = 100


def story(c):
    wait = lambda name, timeout: {"name": name, "before": "payment", "timeout": timeout, "then": "cancel"}
    long = [c.place("long-%d" % number, waits=[wait("w", "1h")]) for number in range(300)]
    short, double = c.place("short", waits=[wait("w", "9m")]), c.place("double", waits=[wait("w", "1h"), wait("x", "1h")])
    down = list(SIMULATORS) if os.environ.get("DOWN") == "both" else ["payment"]
    for name in down:
        c.faults(name, {"fault": "refuse"})
    go = lambda order, name="w": c.ask("POST", c.path(order, "/waits/%s/pass" % name), {})[0]
    answers = []
    for start in range(0, 300, 100):
        answers += [result() for result in [background(go, order) for order in long[start:start + 100]]]
    time.sleep(3)
    taken = sum(wait_of(view, "w")["state"] == "passed" or bool(view.get("pending_changes")) for view in map(c.read, long))
    say("202:", answers.count(202), "503:", answers.count(503), "taken:", taken, "| near its timeout:", go(short), "| one of two open waits:", go(double))
    late = c.read(short)
    for name in down:
        c.faults(name)
    for order, name in [(order, "w") for order in long + [short, double]] + [(double, "x")]:
        until(lambda: go(order, name) == 202, 90, "a pass")
    for order in long + [short, double]:
        c.reach(order, lambda view: view["charge"] == "charged", 90)
        if c.executed(order, "captured") != [3998]:
            return "a wrong charge"
    if taken > LIMIT:
        return "%d passes were taken with a limit of %d" % (taken, LIMIT)
    if wait_of(late, "w")["state"] != "passed" and not late.get("pending_changes"):
        return "a pass near its timeout was put off"


main(story, nodes=1, backlog_limit=LIMIT)
