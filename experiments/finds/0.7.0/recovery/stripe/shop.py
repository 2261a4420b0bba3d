"""What the short scripts share: one node with a backup, the Stripe adapter beside its fake, and a simulated warehouse."""
import uuid

from fake_stripe import FakeStripe
from rig import *


def start(rig, *options):
    stripe = FakeStripe(PORT + 13)
    rig.postgres("-c", "fsync=off")
    rig.simulator("warehouse")
    rig.adapter(stripe)
    (rig.dir / "backup").mkdir()
    rig.cluster(1, "--backup", rig.dir / "backup", *options, shards=1)
    until(lambda: list((rig.dir / "backup").glob("*/orders-0/*/bases/*/end/note")), "the backup's first base")
    time.sleep(3)
    return stripe


def backed_up():
    """A moment before which the backup has all that has happened so far."""
    time.sleep(4)
    moment = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    time.sleep(3)
    return moment


def two_mugs_and_a_teapot(rig, customer):
    lines = [{"sku": "MUG", "quantity": 2, "unit_price": 1000}, {"sku": "TEAPOT", "quantity": 1, "unit_price": 5000}]
    order = rig.place(customer, basket("cus_1/pm_ok") | {"lines": lines})
    until(lambda: rig.read(order)["charge"] == "charged", "the charge")
    return order


def mugs(count):
    return {"amount": 1000 * count, "lines": [{"line": 0, "quantity": count}]}


def status_of(rig, order, refund):
    return next((each["status"] for each in rig.read(order).get("refunds", []) if each["id"] == refund), None)


def at_stripe(stripe, refund):
    return next((each for each in stripe.refunds if each["metadata"]["larkspur_refund"] == refund), None)


def refund(rig, stripe, order, body, fails=False):
    """Returns the refund's id once it has its outcome, or the code of its refusal."""
    stripe.refund_status = lambda: "pending" if fails else "succeeded"
    status, answer = rig.change(order, "/refunds", body, str(uuid.uuid4()))
    if status != 202:
        return answer["code"]
    made = until(lambda: at_stripe(stripe, answer["id"]), "the refund to reach Stripe")
    if fails:
        stripe.end_refund(made, "failed")
    until(lambda: status_of(rig, order, answer["id"]) != "pending", "the refund's outcome")
    return answer["id"]


def owed(rig, order):
    return {each["id"]: each["amount"] for each in rig.read(order).get("owed_refunds", [])}


def paid_back(stripe, order):
    return sum(intent["latest_charge"]["amount_refunded"] for intent in stripe.of(order) if intent["amount_received"])
