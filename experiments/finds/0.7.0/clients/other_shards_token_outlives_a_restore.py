#!/usr/bin/env python3
"""A storefront keeps the latest fencing token that it has been given, and not one for each shard. A change of regions has recovered only
one shard. An order's first try is held up, and its second is refused. The nodes are restored, and the first try then arrives.
It must make no order. With --control the storefront sends the token 0.
"""
import datetime

from rig import *


def story(rig):
    rig.simulator("payment")
    rig.simulator("warehouse")
    rig.start("new", LARKSPUR, "simulate", "payment", "--port", PORT + 20, "--data-dir", rig.dir / "new")
    (rig.dir / "backup").mkdir()
    options = ("--backup", rig.dir / "backup")
    rig.cluster(1, *options, shards=2)
    call("POST", rig.nodes[0] + "/v1/shards/split", {"to": 3}, OPERATOR)
    until(lambda: len(call("GET", rig.nodes[0] + "/v1/topology", key=STOREFRONT)[1]["shards"]) == 3, "the split")
    time.sleep(3)
    rig.kill("node-0", signal.SIGTERM)
    rig.payment += f",http://127.0.0.1:{PORT + 20}"
    rig.node(0, *options, shards=2)
    rig.ready()
    print(rig.command("recover", check=True).splitlines()[0])

    end = (datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(hours=1)).strftime("%Y-%m-%dT%H:%M:%SZ")
    limited = basket() | {"claims": [{"name": "drop", "quantity": 1, "limit": 1, "until": end}],
                          "waits": [{"name": "review", "before": "stock", "timeout": "1h", "then": "cancel"}]}
    customers = [f"customer-{number}" for number in range(12)]

    def send(customer, key, content, token):
        return until(lambda: (answer := call("POST", f"{rig.nodes[0]}/v1/customers/{customer}/orders", content, STOREFRONT,
                                             {"Idempotency-Key": key, "Fencing-Token": token}, with_headers=True))[0] not in (0, 503) and answer, "an answer")

    latest, firsts = "0", []
    for customer in customers:
        status, order, headers = send(customer, "first", limited, "0")
        if status == 409:
            latest = "0" if CONTROL else headers["Fencing-Token"]
            status, order, _ = send(customer, "first", limited, headers["Fencing-Token"])
        until(lambda: status == 202, f"an order: {order}", 0)
        firsts.append(order)
    until(lambda: " s behind" in rig.command("status"), "the backup")
    time.sleep(4)
    moment = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    time.sleep(2)
    print(f"With the token {latest}, the second tries get", {send(customer, "second", limited, latest)[1].get("code") for customer in customers})

    rig.restore_node(moment, 2)
    for order in firsts:
        rig.change(order, "/cancel")
        send(order["customer"], "any other order", basket(), "0")
    late = [send(customer, "second", limited, latest) for customer in customers]
    print("The first tries get", [answer[1].get("code", answer[0]) for answer in late])
    made = sum(answer[0] == 202 for answer in late)
    return made > 0, f"{made} of {len(late)} late tries made an order under a key that had been refused"


main(story)
