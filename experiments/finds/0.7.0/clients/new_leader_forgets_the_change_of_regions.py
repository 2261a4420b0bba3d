#!/usr/bin/env python3
"""A cluster has three shards, and all its orders are charged and dispatched. The operator adds a second region of payment, by the five steps of
docs/regions.md. Before the last step the only node restarts, so the shard that now has customers in both regions gets a new term.
Each earlier order must then be refunded where it was charged.

--control leaves that restart out. So does --no-fault, which has three nodes, whose leaders move by themselves after a start.
With --restore the nodes are then restored to a time at which the orders still waited for their review, and no order may be charged again.
"""
from rig import *

RESTORE, NO_FAULT = "--restore" in sys.argv, "--no-fault" in sys.argv
NODES = 3 if NO_FAULT and not CONTROL else 1


def story(rig):
    rig.simulator("payment")
    rig.simulator("warehouse")
    regions = [rig.payment, f"http://127.0.0.1:{PORT + 20}"]
    rig.start("new", LARKSPUR, "simulate", "payment", "--port", PORT + 20, "--data-dir", rig.dir / "new")
    (rig.dir / "backup").mkdir()
    options = ("--backup", rig.dir / "backup")
    rig.cluster(NODES, *options)
    review = {"waits": [{"name": "review", "before": "stock", "timeout": "1h", "then": "cancel"}]}
    orders = [rig.place(f"customer-{number}", basket() | (review if RESTORE else {})) for number in range(40)]
    if RESTORE:
        until(lambda: " s behind" in rig.command("status"), "the backup")
        time.sleep(4)
        moment = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        time.sleep(2)
        for order in orders:
            rig.change(order, "/waits/review/pass")
    ended = lambda: all((now := rig.read(order))["charge"] == "charged" and not now.get("awaits_dispatch") for order in orders)
    until(ended, "all orders to finish")

    def leaders():
        return [line.split("Replica: ")[1] for number in range(NODES) for line in rig.log(f"node-{number}").splitlines() if "Leading orders-1 " in line]

    def start_and_recover():
        earlier = len(leaders())
        for number in range(NODES):
            rig.node(number, *options)
        rig.ready()
        if NO_FAULT:
            time.sleep(20)
        elif not CONTROL:
            rig.kill("node-0", signal.SIGTERM)
            rig.start_again("node-0")
            rig.ready()
        print(" ".join(rig.command("recover", "--replay", check=True).split("Shards:")[0].split()))
        print("Leaders of shard 1 since the start:", len(leaders()) - earlier)

    def stop():
        for number in range(NODES):
            rig.processes[f"node-{number}"].terminate()
        for number in range(NODES):
            rig.kill(f"node-{number}", signal.SIGTERM)
    stop()
    rig.payment = ",".join(regions)
    start_and_recover()

    def executed(result):
        texts = [call("GET", url + "/sim/ledger")[1] for url in regions]
        ledgers = [[text] if isinstance(text, dict) else map(json.loads, text.splitlines()) for text in texts]
        return [sum(line.get("result") == result and not line["replayed"] for line in lines) for lines in ledgers]

    if RESTORE:
        stop()
        for number in range(NODES):
            shutil.rmtree(rig.dir / f"node-{number}")
            (rig.dir / "node.properties").write_text(f"id={number}\nnodes={','.join(rig.nodes)}\nshards=3\ncluster-secret=secret-0123456789abcdef\n")
            rig.run(LARKSPUR, "restore", "--from", rig.dir / "backup", "--before", moment, "--config", rig.dir / "node.properties",
                    "--data-dir", rig.dir / f"node-{number}")
        start_and_recover()
        for _ in range(3):
            if not within(10, ended):
                print("Dead letters:", {letter["error"] for order in orders for letter in rig.letters(order)})
                rig.command("dead-letters", "replay", "--all", "--yes")
        return sum(executed("captured")) > len(orders), f"{len(orders)} orders have these captures by region: {executed('captured')}"

    for order in orders:
        rig.change(order, "/refunds", {}, "refund-1")
    statuses = lambda: [rig.read(order)["refunds"][0]["status"] for order in orders]
    until(lambda: "pending" not in statuses(), "the refunds")
    failed = statuses().count("failed")
    print("By region, captured:", executed("captured"), "refunded:", executed("refunded"), "not refunded:", executed("not_refunded"))
    if failed:
        rig.command("recover", "--search-all-regions", check=True)
        for order, status in zip(orders, statuses()):
            if status == "failed":
                rig.change(order, "/refunds", {}, "refund-2")
        time.sleep(5)
        print("After `recover --search-all-regions` and new requests, refunded:", executed("refunded"))
    return failed > 0, f"{failed} of {len(orders)} refunds read failed"


main(story)
