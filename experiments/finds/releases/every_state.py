#!/usr/bin/env python3
"""Usage: every_state.py RELEASE... [--archive] [--kill] [--restore] [--short]

Each release in turn adds orders in every state that it has to the same folders. This build then opens those, and every order, key, dead letter
and ledger is compared. Half of the orders are changed before the cluster version is raised, and half after it. Then the shards split, and
the cluster is restored to a time before all those changes, unless the run is --short.
--kill ends the old nodes with SIGKILL. With --restore this build gets only 0.4.0's backup."""
from shop import *

RELEASES = [word for word in sys.argv[1:] if word[0] != "-"]
ARCHIVE, KILL, RESTORE, SHORT = ("--" + name in sys.argv for name in ("archive", "kill", "restore", "short"))
STEPS, COPIES = ("authorize", "reserve", "book"), range(4)
SECOND_KEY = "second-0123456789abcdef"


def fill(shop, release):
    modern, rules = release == "0.4.0", []

    def add(kind, content=None, key="basket-1", customer=None):
        orders = [Order(f"{release}_{kind}", copy, content or basket(kind), f"{key}{release}{copy}" if customer else key, customer) for copy in COPIES]
        return [order for order, placed in zip(orders, each(shop.place, orders)) if placed]

    def fail(kind, *operations, fault="refuse"):
        for match in kind + "-", f"tok_{kind}-":
            rules.extend({"fault": fault, "match": match, "operation": operation} for operation in operations)
        shop.simulators("faults", rules)

    def lift(*kinds):
        rules[:] = [rule for rule in rules if rule["match"].removeprefix("tok_")[:-1] not in kinds]
        shop.simulators("faults", rules)

    def reach(orders, field, value):
        if not within(70, lambda: all(now[field] == value for now in each(shop.read, orders)), 0.7):
            say("never had", field, value, Counter((order.kind, order.seen[field]) for order in orders if order.seen[field] != value))

    nowhere = {"ship_to": ADDRESS | {"postal_code": "00000"}}
    call("PUT", PORT + 199, "/sim/stock/sold_out-", {"units": 0})
    paid = add("plain") + add("regular", customer="regular") + add("norefund") + add("yen", basket("yen", currency="jpy"))
    paid += add("large", basket("large", lines=[{"sku": f"É{n}" + "x" * 200, "quantity": 1, "unit_price": n} for n in range(100)]))
    paid += add("huge", basket("huge", 2**52 - 1)) + add("quoted", key='"a,b;c"') + add("long_key", key="k" * 255)
    paid += add("dated", key="{0:08x}-{1:04x}-7123-8123-123456789abc".format(*divmod(int(time.time() * 1000), 65536)))
    if not modern:
        paid += add("accent", key="clé-1") + add("marks", key="a?b\\c") + add("comma", key="a,b;c") + add("mark", basket("mark", currency="DEM"))
    add("free", basket("free", 0))
    reach(add("decline") + add("sold_out") + add("undeliverable", basket("undeliverable", **nowhere)), "status", "rejected")
    reach(paid, "charge", "charged")
    if modern:
        rich = basket("rich", metadata={"seller": "s_17"}, adjustments=[{"kind": "discount", "amount": -500}])
        groups = [add(kind, rich) for kind in ("refunded", "all_refunded", "shipped", "erased")] + [add("norefund_failed")]
        later = [add(kind) for kind in ("refund_pending", "refund_wished", "shipment_wished")]
        reach(sum(groups + later, []) + add("odd_customer", customer="auth0|é /x"), "charge", "charged")
        for part, whole, shipped, erased, failed in zip(*groups):
            assert {202} == {answer[0] for answer in (shop.refund(part, "old", 300), shop.refund(whole, "old", None), shop.ship(shipped, "old"),
                                                      shop.refund(failed, "old", 300), shop.erase(erased))}

    shop.simulators("settings", {"hold_lifetime_s": 9})
    fail("unpaid", "capture")
    unpaid, dismissed = add("unpaid"), add("dismissed", basket("unpaid"))
    reach(unpaid + dismissed, "status", "confirmed")
    fail("expired", "reserve")
    stuck = add("expired")
    reach(stuck, "step", "stock")
    shop.simulators("settings", {"hold_lifetime_s": None})
    cancelled, replayed, replaying = [], [], []
    for step in STEPS:
        fail(step, step), fail("once_" + step, step)
        fail("doubt_" + step, step, fault="garbage")
        stuck += add("stuck_" + step, basket(step))
        cancelled += add("cancelled_" + step, basket(step))
        replayed += add("replayed_" + step, basket("once_" + step))
        replaying += add("replaying_" + step, basket(step))
        stuck += add("free_stuck_" + step, basket(step, 0)) * (not modern or step != "authorize")
    fail("doubt_authorize", "lookup")
    stuck += add("doubt_authorize") + add("poison", customer="poison" + release)
    add("doubt_reserve"), add("doubt_book")
    reach(stuck + cancelled + replayed + replaying, "status", "stuck")
    lift("unpaid", *("once_" + step for step in STEPS))
    each(lambda order: shop.act(order, "cancel"), cancelled)
    each(lambda order: shop.act(order, "replay"), replayed)
    reach(replayed, "charge", "charged"), reach(cancelled, "hold", "none"), reach(unpaid + dismissed, "charge", "failed")
    for order in dismissed:
        order.dismissed = shop.act(order, "dismiss")[0] == 202
    if ARCHIVE:
        time.sleep(12)
        say(sum(path.is_file() for path in (shop.top / "archive").rglob("*")), "files in the archive")

    for undo in "capture", "void", "release":
        fail("owes_" + undo, undo)
    reach(add("owes_capture") + add("free_owes_capture", basket("owes_capture", 0)), "status", "confirmed")
    reach(add("owes_void", basket("owes_void", **nowhere)) + add("free_owes_void", basket("owes_void", 0, **nowhere))
          + add("owes_release", basket("owes_release", **nowhere)), "status", "rejected")
    if modern:
        fail("refund_pending", "refund"), fail("refund_wished", "void"), fail("shipment_wished", "release", "unbook")
        fail("cancel_wished", "reserve", "void", "release", "unbook")
        wishes = [lambda o=o: shop.refund(o, "old", 300, patience=0) for o in later[0] + later[1]]
        wishes += [lambda o=o: shop.ship(o, "old", patience=0) for o in later[2]]
        each(lambda wish: wish(), wishes + [lambda o=o: shop.act(o, "cancel", patience=0) for o in add("cancel_wished")])
    each(lambda order: shop.act(order, "replay"), replaying)
    for step in STEPS + ("capture",):
        fail("lost_" + step, step, fault="lose_reply")
        add("lost_" + step), add("pending_" + step, basket(step)), add("free_pending_" + step, basket("lost_" + step, 0))
    time.sleep(2)
    shop.simulators("faults", [{"fault": "refuse"}])
    add("outage"), add("free_outage", basket("outage", 0))
    time.sleep(2.5)
    say(release, "leaves", dict(Counter(f"{now['status']}/{now['hold']}/{now['charge']}" for now in each(shop.read, shop.orders))))
    return stuck + unpaid


def change(shop, copies):
    orders = [order for order in shop.orders if order.copy in copies]

    def done(answer, what, order):
        return shop.check(answer[0] == 202, f"{what} got {answer[0]}", order, answer[1], order.seen)

    def unpark(order):
        now = order.seen
        if now["status"] == "stuck":
            # 0.1.0 kept no token with which an expired hold could be renewed.
            verb = "cancel" if order.copy % 2 or order.kind == "0.1.0_expired" else "replay"
            done(shop.act(order, verb), verb, order)
        elif now["charge"] == "failed" and not getattr(order, "dismissed", False):
            if order.copy % 2:
                order.dismissed = done(shop.act(order, "dismiss"), "dismiss", order)
            else:
                done(shop.act(order, "replay", {"payment_token": "tok_new"} if order.kind < "0.3" else None), "replay", order)

    def refund_and_ship(order):
        now = order.seen
        if now["charge"] == "charged" and now["total"] > now["amount_refunded"]:
            done(shop.refund(order, "part", 100), "a refund", order), done(shop.refund(order, "rest", None), "a refund", order)
        else:
            shop.check((answer := shop.refund(order, "part", 100))[0] == 409, "a refund of nothing was not refused", order, answer)
        shop.check((answer := shop.ship(order, "new"))[0] == (202 if now["status"] == "confirmed" else 409), "a shipment's answer", order, answer)
        shop.check((answer := shop.act(order, "cancel"))[0] == (202 if now["status"] == "cancelled" else 409), "a late cancellation's answer", order, answer)
        done(shop.act(order, "replay"), "an idle replay", order)
    shop.settle(orders, meanwhile=unpark)
    each(refund_and_ship, orders)
    shop.settle(orders, 30)

    def erase(order):
        within(10, lambda: shop.erase(order)[0] == 202) or done(shop.erase(order), "an erasure", order)
    each(erase, [order for order in orders if order.copy == 3 or order.copy == 0 and order.customer.endswith("-0")])
    say("changed", len(orders), "orders")


def story(shop):
    options = ["--port", PORT, "--shards", 2, "--retry-budget", "10s"]
    options += ["--archive", shop.top / "archive", "--archive-after", "1s"] * ARCHIVE
    for release in RELEASES:
        shop.up(launcher(release), *options, "--drill-poison-customer", "poison" + release,
                *["--backup", shop.top / "backup"] * (release == "0.4.0"))
        options, parked = [], fill(shop, release)
        letters, ledger = shop.letters(), shop.ledger()
        actions = shop.pages("/v1/actions", "actions")
        if release == "0.4.0":
            shop.run(OLD, "settings", "backlog-limit=70000", "key-window=600M", "backup-keep=90000", "call-timeout=9s", "repair-after=2m",
                     "erase-within=3h", "allowed-origins=https://shop.example.com", f"storefront-key={shop.about['storefront_key']},{SECOND_KEY}")
            settings = shop.ask("GET", "/v1/settings", role="operator")[1]
            time.sleep(3)
        for node in range(3 * KILL):
            os.kill(shop.about["nodes"][node]["pid"], signal.SIGKILL)
        shop.run(launcher(release), "down")
    if RESTORE:
        shop.restored = True
        shop.run(NEW, "restore", "--from", shop.top / "backup")
    shop.up(NEW)
    if RESTORE:
        say(shop.run(NEW, "recover", "--json").replace("\n", ""))
    say("upgraded, at cluster version", json.loads(shop.run(NEW, "status", "--json"))["cluster_version"])
    if release == "0.4.0":
        now = shop.ask("GET", "/v1/settings", role="operator")[1]
        shop.check(now == settings | ({"number": now["number"]} if RESTORE else {}), "settings changed", None, settings, now)
        shop.check(call("GET", PORT, "/v1/topology", None, {"Authorization": "Bearer " + SECOND_KEY})[0] == 200, "a storefront's key is lost")
    before = {order: order.seen for order in parked}
    shop.compare("after the upgrade")
    now = {(line["port"], line["seq"]): line for line in shop.ledger()}
    for line in ledger:
        shop.check(line.items() <= now.get((line["port"], line["seq"]), {}).items(), "a ledger changed", None, line, now.get((line["port"], line["seq"])))
    shop.counts["old ledger lines"], now = len(ledger), shop.letters()
    for order, was in before.items():
        shop.check(all(was[field] == order.seen[field] for field in ("status", "charge", "replays", "reason")), "a parked order moved", order, was, order.seen)
        own = [{letter for letter in some if letter[0] == order.id} for some in (letters, now)]
        shop.check(own[0] == own[1], "dead letters changed", order, *own)
    now = shop.pages("/v1/actions", "actions")
    for action in actions:
        shop.check(any(action.items() <= other.items() for other in now), "an action is lost", None, action)
    if RELEASES[-1] != "0.4.0":
        (shop.top / "backup").mkdir()
        shop.run(NEW, "settings", f"backup={shop.top}/backup")
        time.sleep(8)
    early = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    change(shop, (0, 1))
    shop.run(NEW, "settings", "cluster-version=5")
    change(shop, (2, 3))
    shop.compare("after the changes")
    shop.check(not shop.letters(), "dead letters are left", None, shop.pages("/v1/dead-letters", "dead_letters"))
    if SHORT:
        return
    shop.run(NEW, "shards", "split", "--to", 4)
    shop.compare("after a split")
    for time_options in [], ["--before", early]:
        shop.run(NEW, "down")
        shop.run(NEW, "restore", "--from", shop.top / "backup", *time_options)
        shop.up(NEW)
        shop.restored = True
        say("".join(shop.run(NEW, "recover", "--json").split())[:300], "at cluster version", json.loads(shop.run(NEW, "status", "--json"))["cluster_version"])
        for order in shop.orders:
            # Erasures from before cluster version 5 have no note.
            order.erased &= not time_options or order.copy == 3
        shop.compare(f"after a restore {time_options}")
        shop.settle(shop.orders, 30)
        shop.check(not shop.letters(), "dead letters are back", None, shop.pages("/v1/dead-letters", "dead_letters"))


if __name__ == "__main__":
    main(story)
