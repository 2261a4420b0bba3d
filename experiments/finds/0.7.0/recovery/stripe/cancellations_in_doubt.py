#!/usr/bin/env python3
"""Orders are cancelled while Stripe leaves their authorizations and voids in doubt, and the node is restored meanwhile. Once Stripe is well, each must
end without a hold, and none may have denied one. Usage: cancellations_in_doubt.py SEED ORDERS [--both] [--refusals].
With --both the adapter is restored too. With --refusals no fault looks like an outage.
"""
import collections, random
from concurrent.futures import ThreadPoolExecutor
from fake_stripe import error
from shop import *

TROUBLES = [None, "drop", "lose", error(500, "api_error"), error(400)]


def story(rig):
    stripe, pool, flags, dice = start(rig, "--retry-budget", "15s", "--call-timeout", "3s"), ThreadPoolExecutor(30), collections.defaultdict(list), random.Random(int(sys.argv[1]))
    plans, sick = {}, [True]

    def fault(step, intent):
        plan = plans.get(intent.get("metadata", {}).get("larkspur_customer") or intent.get("card", "").split("_")[-1])
        if plan and intent.get("status") == "processing":
            intent["ready_at"] = time.time() + 99 if sick[0] else 0
        return plan.get(step) if plan and sick[0] and intent.get("id") else None
    stripe.fault = fault

    def place(number):
        name = "s%d" % number
        plans[name] = plan = {"card": dice.choice(["ok", "slow", "slow", "3ds"]), "confirm": dice.choice(TROUBLES[:3:2] if "--refusals" in sys.argv else TROUBLES[:4]), "cancel": dice.choice(TROUBLES[::4] if "--refusals" in sys.argv else TROUBLES),
                              "cancels": dice.choice(["before", "before", "after", "never"]), "interactive": dice.random() < .4}
        content = basket("cus_1/pm_%s_%s" % (plan["card"], name)) | {"waits": [{"name": "w", "before": "confirm", "timeout": "1h", "then": "cancel"}]}
        return dict(rig.place(name, content | ({"payment": {"interactive": True}} if plan["interactive"] else {})), plan=plan, told=None)

    def cancel(order, when):
        if order["plan"]["cancels"] == when:
            within(20, lambda: order.update(told=call("POST", rig.path(order) + "/cancel", None, STOREFRONT)[0]) or order["told"] == 202)

    def look(when):
        def one(order):
            status, view = call("GET", rig.path(order), key=STOREFRONT)
            states = [intent["status"] for intent in stripe.of(order)]
            if status != 200:
                flags["%s: %s" % (when, view.get("code") if status else 0)].append((order["customer"], order["plan"], states))
                return "hidden"
            if view["hold"] == "none" and {"requires_capture", "processing", "requires_action"} & set(states):
                flags[when + ": a hold is denied"].append((order["customer"], order["plan"], states, view["status"]))
            if order["told"] == 202 and view["status"] != "cancelled" and "--both" not in sys.argv:
                flags[when + ": a cancellation is lost"].append((order["plan"], view["status"]))
            return view["status"] + "/" + view["hold"]
        print(time.strftime("%X"), when, dict(collections.Counter(pool.map(one, orders))), flush=True)

    rig.place("first", basket("cus_1/pm_ok"))
    count = int(sys.argv[2])
    orders = [place(number) for number in range(count // 2)]
    moment = backed_up()
    rig.dump_adapter()
    orders += [place(number) for number in range(count // 2, count)]
    time.sleep(8)
    list(pool.map(lambda order: cancel(order, "before"), orders))
    time.sleep(8)
    look("before")
    if "--both" in sys.argv:
        os.killpg(rig.processes["node-0"].pid, signal.SIGSTOP)
        rig.kill("adapter")
        rig.run(rig.pg_programs / "psql", *rig.pg_where, "-q", "-f", rig.dir / "dump.sql")
        rig.sql("DELETE FROM fences")
        rig.start_again("adapter")
        until(lambda: listening(PORT + 10), "the adapter")
    rig.kill("node-0")
    shutil.rmtree(rig.dir / "node-0")
    (rig.dir / "node.properties").write_text(f"id=0\nnodes={rig.nodes[0]}\nshards=1\ncluster-secret=secret-0123456789abcdef\n")
    rig.run(LARKSPUR, "restore", "--from", rig.dir / "backup", "--before", moment, "--config", rig.dir / "node.properties", "--data-dir", rig.dir / "node-0")
    rig.start_again("node-0")
    rig.ready()
    rig.start("recover", LARKSPUR, "recover", "--no-replay", "--url", rig.nodes[0], "--operator-key", OPERATOR)
    within(45, lambda: rig.processes["recover"].poll() is not None)
    print(rig.log("recover")[-1500:])
    time.sleep(8)
    look("recovered")
    list(pool.map(lambda order: cancel(order, "after"), orders))
    look("cancelled")
    print(rig.sql("SELECT state, operation, count(*) FROM keys WHERE state NOT IN ('decided', 'closed') GROUP BY 1, 2"))
    sick[0] = False
    for _ in range(5):
        print(rig.command("recover", "--replay")[-200:].strip(), flush=True)
        list(pool.map(lambda order: (call("POST", rig.path(order) + "/cancel", None, STOREFRONT), call("POST", rig.path(order) + "/replay", None, OPERATOR)), orders))
        held = lambda: [order for order in orders if call("GET", rig.path(order), key=STOREFRONT)[1].get("hold") != "none"]
        if within(15, lambda: not held(), 2):
            break
    look("well")
    left = held()
    for order in orders:
        states = [intent["status"] for intent in stripe.of(order)]
        if set(states) - {"canceled", "requires_payment_method", "requires_confirmation"} or order in left:
            flags["not undone"].append((order["plan"], states, call("GET", rig.path(order), key=STOREFRONT)[1].get("hold"), rig.letters(order)))
    for what, cases in flags.items():
        print(what, len(cases), *cases[:40], sep="\n  ")
    return bool(flags or stripe.doubles), "%d orders, %d second holds, flags %s" % (len(orders), len(stripe.doubles), {what: len(cases) for what, cases in flags.items()})


main(story)
