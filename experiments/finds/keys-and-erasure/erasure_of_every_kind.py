#!/usr/bin/env python3
"""Orders of many histories are erased, and all files are read. --restore goes back to their middle first. Also --split, --service-nodes, --archive."""
import importlib.util
from stores import *
spec = importlib.util.spec_from_file_location("changes", os.path.dirname(rig.__file__) + "/../changes-and-keys/rig.py")
changes = importlib.util.module_from_spec(spec)
spec.loader.exec_module(changes)


def story(c):
    store = Store(c, "folder")
    proxies = changes.Proxy(PORT + 196, PORT + 198), changes.Proxy(PORT + 197, PORT + 199)
    c.options.update({"payment-url": c.url(196), "warehouse-url": c.url(197), "backup": c.backup, "erase-within": "60s"})
    if "--archive" in sys.argv:
        c.options.update({"archive": c.archive, "archive-after": "1s"})
    if "--service-nodes" in sys.argv:
        c.options["service-nodes"] = "payment=0+1+2"
    refused = {"newcard": ["capture"], "badcard": ["capture"], "dismissed": ["capture"], "stuckpay": ["authorize"], "stuckstock": ["reserve"], "stuckship": ["book"],
               "replayed": ["reserve"], "void": ["reserve", "void"], "release": ["book", "release"], "refundparked": ["refund"], "bulk": ["book"]}
    kinds = dict({k: {} for k in refused}, plain={}, declined=dict(token="tok_decline"), nowhere=dict(postal_code="00000"), free=dict(price=0), soldout=dict(sku="NONE"),
                 refunded={}, norefund=dict(token="tok_norefund"), shipped={})
    for proxy in proxies:
        proxy.rule = lambda op, b: 400 if "reason" not in b and op in refused.get(b.get("customer", "").split("-")[0], ()) else None
    c.begin(), c.bought("first")
    call(PORT + 199, "PUT", "/sim/stock/NONE", {"units": 0})
    orders = {}

    def place(n):
        for kind, how in kinds.items():
            who = "%s-%d" % (kind, n)
            orders[who] = c.accepted(who, "k", **personal(who, **how))
        time.sleep(6)

    def act(kind, verb, body=lambda who: None):
        say(kind, verb, [c.insist("POST", c.path(who, o["id"]) + "/" + verb, body(who), verb, seconds=8)[0] for who, o in orders.items() if who.split("-")[0] == kind])

    def finish():
        for kind in ("newcard", "replayed"):
            refused.pop(kind, None)
        act("newcard", "replay", lambda who: {"payment_token": "tok_" + mark(who, "new token")})
        act("badcard", "replay", lambda who: {"payment_token": "tok_decline" + mark(who, "new token")})
        act("replayed", "replay"), act("shipped", "shipments", lambda _: {"carrier": "DHL", "tracking_number": "1"})
        [act(kind, "cancel") for kind in ("stuckpay", "stuckstock", "stuckship", "void", "release", "bulk")]
        [act(kind, "refunds", lambda _: {"amount": 5}) for kind in ("refunded", "norefund", "refundparked")]
        time.sleep(8)
        refused.pop("refundparked", None), act("refundparked", "replay")
        [act(kind, "dismiss") for kind in ("badcard", "dismissed", "void", "release")]
        time.sleep(4)

    place(0), place(1), time.sleep(4)
    moment = now()
    place(2), time.sleep(4)
    if "--split" in sys.argv:
        c.insist("POST", "/v1/shards/split", {"to": 3})
    finish()
    if "--restore" in sys.argv:
        c.kill(), c.restore("--before", moment), say(c.recover()), time.sleep(6), finish()
    say("Before the erasures:", len({m for marks in holders(on_nodes(c), orders).values() for m in marks}), "texts on the nodes")
    answers = {who: erase(c, who)[0] for who in orders}
    say("Refused:", {who: (s, changes.brief(c.read(orders[who])[1])) for who, s in answers.items() if s != 202})
    erased = {who for who, s in answers.items() if s == 202}
    for who in erased:
        kind = who.split("-")[0]
        if who.endswith("-1") and marks_in(json.dumps(c.place(who, "k", **personal(who, **kinds[kind]))).encode()):
            say("A repeat shows data", who)
    shown = {m for m in marks_in(json.dumps([c.read(o) for o in orders.values()] + [c.ask("GET", p) for p in ("/v1/dead-letters", "/v1/actions")]).encode()) if m[0] in erased}
    time.sleep(65)
    kept = {**holders(on_nodes(c), erased), **holders(in_archive(store), erased)}
    say(len(erased), "erased. Shown:", shown, "Kept:", kept)
    return (shown or kept) and "erased data stays"


main(story, founders=3 if "--service-nodes" in sys.argv else 1, shards=1)
