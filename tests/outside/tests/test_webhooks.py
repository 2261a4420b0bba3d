"""The judge's view of what a receiver stored, and the receiver's view of a signature."""

import json
import unittest

from outside.receiver import is_signed
from outside.record import Event, Record, Refund, Wait

from .story import honest_record
from .test_judge import judge

STEPS = ["order.placed", "payment.authorized", "stock.reserved"]
PAID = ["order.confirmed", "payment.captured"]
COURSES = {"bad": [*STEPS, "order.rejected"], "slow": [STEPS[0], "order.stuck", "order.replayed", *STEPS[1:], *PAID]}


def event(order: str, kind: str, number: int, **data: object) -> Event:
    data = {"total": 5, "reason": "undeliverable"} | data
    value = {"id": f"{order}.{kind}", "type": f"larkspur.{kind}.v1", "ordersequence": number, "data": data}
    return Event(0, order, json.dumps(value))


def told(**courses: list[str]) -> Record:
    record = honest_record()
    record.setup = record.setup._replace(webhook=True)
    for order, course in (COURSES | {"good": STEPS + PAID} | courses).items():
        record.events += (event(order, kind, number) for number, kind in enumerate(course, 1))
    return record


def ending(**changes: object) -> Record:
    """The order `good` ends with something of which no event tells."""
    record = told()
    record.intents[0].body["waits"] = [{"name": "review", "before": "stock", "timeout": "0s", "then": "pass"}]
    record.calls[-1].views[2] = record.calls[-1].views[2]._replace(**changes)
    return record


def stories(record: Record) -> str:
    return "\n".join(story.partition("\n")[0] for story in judge(record).stories["D30"])


class WebhooksTest(unittest.TestCase):
    def test_repeats_do_no_harm_also_under_the_numbers_of_a_restore(self) -> None:
        record = told()
        record.events += [*record.events, event("good", "stock.reserved", 10**9 + 1)]
        self.assertEqual("", stories(record))

    def test_each_flaw_is_named(self) -> None:
        swapped, gap, leak, ghost = told(), told(), told(), told(ghost=["order.placed"])
        swapped.events[1:3] = swapped.events[2:0:-1]
        del gap.events[1]
        leak.events.append(event("good", "order.placed", 1, card="tok_0"))
        for record, flaw in (
            (swapped, "in_order"),
            (gap, "in_order"),
            (leak, "private"),
            (ghost, "no known order"),
            (told(good=[]), "placed"),
            (told(good=[*STEPS, *PAID, "order.cancelled"]), "ending"),
            (told(good=[*STEPS, "order.confirmed"]), "captured"),
            (told(bad=[*COURSES["bad"], "payment.captured"]), "effects"),
            (told(slow=STEPS + PAID), "stuck"),
            (ending(refunds=(Refund("a", 1, "refunded"),)), "refunds"),
            (ending(shipments=("A",)), "shipments"),
            (ending(waits=(Wait("review", "passed"),)), "passes"),
            (ending(amended=True), "amended"),
            (ending(erased=True), "erased"),
        ):
            self.assertIn(flaw, stories(record))

    def test_a_signature_covers_the_id_the_time_and_the_body(self) -> None:
        signature = "v1,hZE2+YWj5J6zgNglJgdXGx6A1TAysMg3jS4ln5SNuFY="  # by `openssl dgst -sha256 -hmac secret`
        headers = {"webhook-id": "a", "webhook-timestamp": "1", "webhook-signature": f"v1,old {signature}"}
        self.assertTrue(is_signed(b"secret", headers, b"[]"))
        self.assertFalse(is_signed(b"secret", headers, b"[ ]"))
        self.assertFalse(is_signed(b"secret", headers | {"webhook-timestamp": "2"}, b"[]"))
