"""The judge's view of amended orders."""

import unittest

from outside.record import Record, digest

from .story import call, honest_record
from .test_judge import judge


def amended_record(asked_at: float | None = 2.15, shown: bool = True, captured: int = 3) -> Record:
    """The order `good` gets a discount between its reservation and its booking."""
    record = honest_record()
    intent = record.intents[0]._replace(amendment={"adjustments": [{"kind": "discount", "amount": -2}]})
    record.intents[0] = intent
    changes = {"amended": True, "total": 3, "digest": digest(intent.amended().body)} if shown else {}
    for each in record.calls:
        each.views[:] = (v._replace(**changes) if v.id == "good" and each.start > 3 else v for v in each.views)
    for entry in record.ledger:
        if (entry.order, entry.operation) == ("good", "capture"):
            entry.contents["amount"] = captured
    if asked_at is not None:
        record.calls.append(call("amend", asked_at, status=202, order="good"))
    return record


def stories(record: Record, promise: str) -> str:
    return "\n".join(judge(record).stories[promise])


class AmendmentsTest(unittest.TestCase):
    def test_an_order_is_charged_as_it_was_amended(self) -> None:
        self.assertEqual("", stories(amended_record(), "D25") + stories(amended_record(), "P19"))
        self.assertIn("a call differs", stories(amended_record(captured=5), "P19"))

    def test_an_amendment_needs_its_request(self) -> None:
        for record in (amended_record(asked_at=None), amended_record(asked_at=50)):
            self.assertIn("amended unasked", stories(record, "D25"))

    def test_an_acknowledged_amendment_stands(self) -> None:
        self.assertIn("lacks an amendment", stories(amended_record(shown=False, captured=5), "D25"))

    def test_a_shortage_needs_its_acceptance(self) -> None:
        record = honest_record()
        record.ledger[1] = record.ledger[1]._replace(result="partly_reserved")
        self.assertIn("never accepted", stories(record, "D25"))
