"""The repeat of a pass that got 202 gets `wait_closed` once a restore has lost the order's basket. With --control the restore keeps it."""
from rig import *


def story(c):
    c.options.update(backup=c.folder("backup"))
    c.begin()
    time.sleep(20)
    early = time.time()
    time.sleep(3)
    order = c.place(waits=[{"name": name, "before": before, "timeout": "1h", "then": "cancel"} for name, before in (("fraud", "stock"), ("seller", "shipping"))])
    time.sleep(5)
    late = time.time()
    time.sleep(3)
    first = c.insist("POST", c.path(order, "/waits/fraud/pass"), {})[0]
    c.stop(0)
    shutil.rmtree(c.data(0))
    c.run("restore", "--from", c.options["backup"], "--config", c.config(0), "--data-dir", c.data(0), "--before", rfc3339(late if CONTROL else early), "--trust-clocks")
    c.start(0)
    c.ready(0)
    c.operate("recover", "--no-replay")
    if CONTROL:
        c.insist("POST", c.path(order, "/cancel"))
    c.reach(order, lambda view: view["status"] == "cancelled")
    status, answer = c.insist("POST", c.path(order, "/waits/fraud/pass"), {})
    say(first, status, answer.get("detail"))
    return first == 202 != status and "the repeat got %d %s" % (status, answer["code"])


main(story, begin=False, nodes=1)
