#!/usr/bin/env python3
"""K2: the adapter's restore loses two holds. One order is then cancelled. The other's hold was never answered, and lies behind 150 later intents
of its Stripe customer."""
import sys
from pathlib import Path
from urllib.parse import parse_qsl, urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "adapter-and-restore" / "adapter"))
from fake_stripe import FakeStripe
from rig import OPERATOR, PORT, basket, call, main, until


class Stripe(FakeStripe):
    def serve(self, method, target, headers, body):
        url = urlsplit(target)
        given, newest = dict(parse_qsl(url.query)), list(self.intents.values())[::-1]
        if url.path == "/v1/payment_intents/search":
            found = [each for each in newest if given["query"] == f"metadata['larkspur_order']:'{each['metadata'].get('larkspur_order')}'"]
            return 200, {"object": "search_result", "data": found, "has_more": False}
        if (method, url.path) == ("GET", "/v1/payment_intents"):
            start = next((at + 1 for at, each in enumerate(newest) if each["id"] == given.get("starting_after")), 0)
            end = start + int(given["limit"])
            return 200, {"object": "list", "data": newest[start:end], "has_more": end < len(newest)}
        return super().serve(method, target, headers, body)


def story(rig):
    stripe = Stripe(PORT + 13)
    rig.postgres()
    rig.adapter(stripe)
    rig.simulator("warehouse")
    rig.cluster(1, shards=1)
    first = rig.place("first", basket("cus_1/pm_1"))
    until(lambda: rig.read(first)["charge"] == "charged", "a charge")
    where, dump = ["-h", "127.0.0.1", "-p", PORT + 12, "-U", "adapter", "-d", "postgres"], rig.dir / "dump"
    rig.run("pg_dump", *where, "-Fc", "-f", dump)
    call("PUT", rig.warehouse + "/sim/faults", [{"fault": "refuse", "operation": "reserve"}])
    cancelled = rig.place("ada", basket("cus_1/pm_1"))
    until(lambda: rig.read(cancelled)["hold"] == "held", "a hold")
    stripe.delay = lambda step, intent: rig.kill("adapter") or 0 if step == "confirm" else 0
    buried = rig.place("bob", basket("cus_1/pm_1"))
    until(lambda: stripe.holds_of(buried), "another hold")
    stripe.delay = lambda step, intent: 0
    stripe.intents |= {f"pi_x{n}": {"object": "payment_intent", "id": f"pi_x{n}", "status": "succeeded", "metadata": {}} for n in range(150)}
    rig.run("pg_restore", *where, "--clean", dump)
    rig.start_again("adapter")

    def view(order):
        call("POST", rig.nodes[0] + "/v1/recovery", {}, OPERATOR)
        status, body = call("GET", rig.path(order), key=OPERATOR)
        return body if status == 200 else {}

    until(lambda: view(buried).get("hold") == "held", "the recovery")
    until(lambda: view(cancelled) and call("POST", rig.path(cancelled) + "/cancel", {}, OPERATOR)[0] == 202, "the cancellation")
    call("PUT", rig.warehouse + "/sim/faults", [])
    until(lambda: view(cancelled).get("hold") == "none" and view(buried).get("charge") == "charged", "both orders to end")
    holds = [[hold["status"] for hold in stripe.holds_of(order)] for order in (cancelled, buried)]
    return holds != [["canceled"], ["succeeded"]], f"the two orders' holds at Stripe: {holds}"


main(story)
