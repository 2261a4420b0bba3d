"""With `backup-wait`, the store is away for 25 s while orders come in, and the node then loses its disk. It prints what `recover` says.
No order that got 202 may be missing. With --control the store stays.
"""
from till import *


def story(c):
    c.options.update({"backup": c.folder("backup"), "backup-wait": "true"})
    c.begin()
    accepted, store, statuses = [c.place()], c.options["backup"], []
    basket = {"lines": LINES, "currency": "USD", "payment_token": "tok_1", "ship_to": ADDRESS}
    if not CONTROL:
        os.rename(store, store + "-away")
        open(store, "w").close()
    end = time.time() + 25
    while time.time() < end:
        status, order = c.ask("POST", "/v1/customers/ada/orders", basket, uuid7())
        statuses.append(status)
        accepted += [order] * (status == 202)
        time.sleep(1)
    c.kill(0)
    say("answers:", statuses, "captures:", sum(line["result"] == "captured" for line in c.ledger("payment")))
    if not CONTROL:
        os.remove(store)
        os.rename(store + "-away", store)
    shutil.rmtree(c.data(0))
    c.run("restore", "--from", store, "--config", c.config(0), "--data-dir", c.data(0))
    c.start(0)
    c.ready(0)
    code, text = c.operate("recover", "--no-replay", check=False)
    say(text[-600:])
    if code:
        say(c.operate("recover", "--no-replay", "--accept-loss")[1][-400:])
    lost = [order for order in accepted if not c.read(order).get("lines")]
    return lost and "%d orders that got 202 have lost their baskets" % len(lost)


main(story, begin=False, nodes=1)
