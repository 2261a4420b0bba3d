"""A second card gets 202 and is charged, and a restore loses its key. Once its customer is erased, its repeat gets `no_card_needed`, which says that
it was not tried. With --control nobody is erased. With --archive the order is archived first."""
from rig import *


def story(c):
    c.options.update(backup=c.folder("backup"), **({"archive": c.folder("archive"), "archive-after": "3s"} if "--archive" in sys.argv else {}))
    c.begin()
    order = c.place(payment_token="tok_decline", payment={"interactive": True, "tries": 2})
    time.sleep(12)
    moment = time.time()
    time.sleep(3)
    card = "POST", c.path(order, "/waits/payment/pass"), {"payment_token": "tok_123"}, uuid7()
    say("the card gets", c.insist(*card)[0])
    c.reach(order, lambda view: view["charge"] == "charged")
    c.kill(0)
    shutil.rmtree(c.data(0))
    c.run("restore", "--from", c.options["backup"], "--config", c.config(0), "--data-dir", c.data(0), "--before", rfc3339(moment), "--trust-clocks")
    c.start(0)
    c.ready(0)
    c.operate("recover", "--replay")
    time.sleep(20 if "--archive" in sys.argv else 2)
    CONTROL or say("the erasure gets", c.insist("POST", "/v1/customers/ada/erase", None, uuid7(), operator=True))
    status, answer = c.insist(*card)
    return status != 202 and "the repeat got %d %s" % (status, answer["code"])


main(story, begin=False, nodes=1, java="-Dlarkspur.cutBytes=32768")
