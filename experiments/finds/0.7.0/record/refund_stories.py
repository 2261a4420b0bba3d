"""Short stories of refunds and their retries. Usage: refund_stories.py [--control]. It exits with 1 while one of them goes wrong."""
from rig import *

MUGS = [{"sku": "MUG", "quantity": 2, "unit_price": 1000}, {"sku": "TEAPOT", "quantity": 1, "unit_price": 5000}]


def story(c):
    bank = subprocess.Popen([sys.executable, os.path.join(os.path.dirname(__file__), "bank.py"), str(PORT + 197), str(PORT + 198)], stdin=subprocess.PIPE, bufsize=0)
    c.options["payment-url"] = c.url(197)
    c.begin()
    wrong = []

    def refund(order, amount, key=None, line=0, units=0, **more):
        body = dict(more, amount=amount, **({"lines": [{"line": line, "quantity": units}]} if units else {}))
        status, answer = c.insist("POST", c.path(order, "/refunds"), body, key or uuid7())
        say(order["customer"], body, "->", status, answer.get("code") or answer.get("lines"))
        c.reach(order, lambda view: all(each["status"] != "pending" for each in view["refunds"]))
        return status, answer

    def send_back(*pairs):
        for order, paid in pairs:
            bank.stdin.write(json.dumps({"order": order["id"], "customer": order["customer"], "refund": paid["id"]}).encode() + b"\n")
        for order, paid in pairs:
            c.reach(order, lambda view: any(each["id"] == paid["id"] and each["status"] == "failed" for each in view["refunds"]), 100)

    both, part, other, keyed = orders = [c.place(name, lines=MUGS) for name in ("both", "part", "other", "keyed")]
    for order in orders:
        c.reach(order, lambda view: view["charge"] == "charged")
    first = {"both": refund(both, 1000, units=1)[1], "part": refund(part, 5000, line=1, units=1)[1], "other": refund(other, 500, line=1, units=1)[1], "keyed": refund(keyed, 1000)[1]}
    send_back(*((order, first[order["customer"]]) for order in orders))

    # One mug's refund has failed, and both mugs are then refunded together.
    refund(both, 2000, units=2)
    say("owed:", c.read(both).get("owed_refunds"))
    refund(both, 1000, units=int(CONTROL), retry_of=[first["both"]["id"]])
    if c.read(both)["amount_refunded"] > 2000:
        wrong.append("two mugs of 1,000 were refunded with %d" % c.read(both)["amount_refunded"])

    # A discount on the teapot has failed. The next refund says that it is for something else.
    refund(other, 4500, line=1, units=int(not CONTROL), retry_of=[])
    if refund(other, 500, retry_of=[first["other"]["id"]])[0] != 202:
        wrong.append("a refund with an empty retry_of has cleared a debt")

    # A key is used again, with retry_of.
    key = uuid7()
    refund(keyed, 1000, key, **({"retry_of": []} if CONTROL else {}))
    if refund(keyed, 1000, key, retry_of=[first["keyed"]["id"]])[0] == 202:
        wrong.append("a key with another retry_of got 202, and the debt is still %s" % c.read(keyed).get("owed_refunds"))

    # The teapot's debt is paid in two parts, and the first part fails too.
    retry = refund(part, 1000, retry_of=[first["part"]["id"]])[1]
    if not CONTROL:
        send_back((part, retry))
    refund(part, 4000, retry_of=[first["part"]["id"]])
    if refund(part, 3000, line=1, units=1)[0] == 202:
        wrong.append("a teapot of 5,000 was refunded with %d" % c.read(part)["amount_refunded"])
    return "; ".join(wrong)


main(story, begin=False, nodes=1)
