"""The judge's view of refunds."""

import unittest

from outside.record import Entry, Record, Refund

from .story import call, entry, honest_record
from .test_judge import judge


def payment(at: float, amount: int) -> Entry:
    return entry("good", "refund", at, result="refunded", contents={"refund": "ref_1", "amount": amount})


def refunded_record(amount: int = 3, status_at_the_end: str | None = "refunded") -> Record:
    record = honest_record()
    refund = Refund("ref_1", amount, "pending")
    views = record.calls[-1].views
    if status_at_the_end:
        shown = (refund._replace(status=status_at_the_end),)
        views[-1] = views[-1]._replace(version=11, refunds=shown, amount_refunded=amount)
    record.calls.append(call("refund", 50, status=202, order="good", refund_key="a", amount=amount, refund=refund))
    record.ledger.append(payment(51, amount))
    return record


class RefundsTest(unittest.TestCase):
    def test_an_honest_refund_passes(self) -> None:
        self.assertEqual({}, judge(refunded_record()).stories)

    def test_a_refund_is_paid_once(self) -> None:
        record = refunded_record(amount=1)
        record.ledger.append(payment(52, 1))
        self.assertIn("D19", judge(record).broken)

    def test_a_refund_stays_within_the_total(self) -> None:
        self.assertIn("D19", judge(refunded_record(amount=6)).broken)

    def test_a_refund_that_was_paid_ends_refunded(self) -> None:
        for status in (None, "pending", "failed"):
            self.assertIn("D19", judge(refunded_record(status_at_the_end=status)).broken)

    def test_a_refusal_needs_a_reason(self) -> None:
        for code, amount, wrong in (
            ("not_charged", 1, True),
            ("refund_too_large", 2, True),
            ("refund_too_large", 3, False),
        ):
            record = refunded_record()
            record.calls.append(call("refund", 60, status=409, code=code, order="good", refund_key="b", amount=amount))
            self.assertEqual(wrong, "D19" in judge(record).broken)
