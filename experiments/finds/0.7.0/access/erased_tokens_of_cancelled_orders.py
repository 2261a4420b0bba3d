"""Orders that wait before `confirm` are cancelled while the warehouse fails to unbook, each at another point of its hold's renewal, and erased.

No file may hold a payment token once `erase-within` has passed. In the control the warehouse works.
"""
from rig import *

WAIT = [{"name": "ship", "before": "confirm", "timeout": "1h", "then": "cancel"}]
TOKENS = {name: "tok_" + secrets.token_hex(12) for name in ("retrying", "parked", "replayed", "second-card", "held", "fresh")}


def held(c):
    found = set()
    for root, _, names in os.walk(c.data(0)):
        for name in names:
            try:
                with open(os.path.join(root, name), "rb") as file:
                    data = file.read()
            except FileNotFoundError:
                continue
            found |= {name for name, token in TOKENS.items() if token[4:].encode() in data}
    return found


def story(c):
    c.begin()
    call(PORT + 48, "PUT", "/sim/settings", {"hold_lifetime_s": 66})
    orders = {}

    def place(name):
        orders[name] = c.accepted(name, "key", payment_token=TOKENS[name], waits=WAIT)
        c.opened(orders[name], "ship")

    place("parked"), place("replayed")
    time.sleep(15)
    place("retrying")
    time.sleep(20)
    place("held")
    c.faults("payment", {"fault": "refuse", "operation": "authorize"})
    orders["fresh"] = c.accepted("fresh", "key", payment_token=TOKENS["fresh"], waits=WAIT)
    c.reach(orders["parked"], 120, status="stuck"), c.reach(orders["replayed"], 30, status="stuck")
    if not CONTROL:
        c.faults("warehouse", {"fault": "refuse", "operation": "unbook"})
    say("the replay gets", c.act("replay", orders["replayed"], {"payment_token": TOKENS["second-card"]})[0])
    time.sleep(2)
    for name, order in orders.items():
        say(name, brief(c.read(order)[1]), "cancel:", c.act("cancel", order, bearer=c.storefront)[0])
    time.sleep(3)
    say("in files:", held(c))
    answers = dict(zip(orders, parallel(lambda name: c.insist("POST", "/v1/customers/%s/erase" % name, seconds=10), orders)))
    say({name: (status, status != 202 and body.get("code")) for name, (status, body) in answers.items()})
    erased = {name for name in TOKENS if answers[name.replace("second-card", "replayed")][0] == 202}
    if not until(lambda: time.sleep(3) or not held(c) & erased, 110):
        say([(name, brief(c.read(order)[1])) for name, order in orders.items()], c.alarms())
        return "110 s after the erasure's 202, with erase-within at 1m, files still have the tokens of %s" % sorted(held(c) & erased)


main(story, founders=1, shards=1, erase_within="1m", retry_budget="20s")
