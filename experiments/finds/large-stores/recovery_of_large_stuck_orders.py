"""Restores a cluster in which large orders got stuck in a payment outage, and runs `recover`. With --control their baskets have 2 KB.

KB, ORDERS and SHARDS set the shape, and OPERATION the call that is refused. With --pending the orders are still pending at the restore.
"""
from large import *

KB = 2 if CONTROL else int(os.environ.get("KB", 254))
ORDERS, SHARDS = int(os.environ.get("ORDERS", 300)), int(os.environ.get("SHARDS", 1))
OPERATION, PENDING = os.environ.get("OPERATION", "authorize"), "--pending" in sys.argv
PROVIDER = "payment" if OPERATION == "authorize" else "warehouse"


def story(c):
    use_default_jvms(c)
    c.options["backup"] = c.backup
    c.begin()
    paid = c.bought(*("ada%d" % n for n in range(SHARDS)))
    c.faults(PROVIDER, {"fault": "refuse", "operation": OPERATION})
    Shop(c).fill(1000, [KB], ORDERS)
    if not PENDING:
        until(lambda: " {:,} stuck".format(ORDERS) in c.operate("status", check=False)[1], 120, "the orders to be stuck")
    time.sleep(3)
    c.stop()
    c.faults(PROVIDER)
    c.restore()
    c.start(0, 1, 2)
    c.ready(0, 1, 2)
    before = [len(c.log(node)) for node in range(3)]
    say("The founders are restored and ready")
    code, text = c.operate("recover", check=False, timeout=int(os.environ.get("PATIENCE", 120)))
    say("recover exits with", code, *text.splitlines()[-4:])
    for node in range(3):
        log = c.log(node)[before[node]:]
        say("node %d: exit code %s, %d elections won," % (node, c.processes[node].poll(), log.count("Leading orders")),
            re.findall(r".*(?:ERROR|WARN|OutOfMemory).*", log)[-2:])
    read = c.statuses(paid, (c.running() or [0])[0])
    if code or set(read) != {200} or len(c.running()) < 3:
        return "recover exits with %d, %d nodes run, and small paid orders read %s" % (code, len(c.running()), read)


main(story, shards=SHARDS, retry_budget="15m" if PENDING else "5s")
