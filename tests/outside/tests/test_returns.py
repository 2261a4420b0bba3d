"""The judge's view of refunds and parcels that name their lines, and of their authors."""

import unittest

from outside.record import Action, Call, Record, Refund

from .story import CONFIRMED, call, entry, honest_record, read, view
from .test_judge import judge

UNIT = ((0, 1),)  # all that `good` has


def refund(key: str, at: float, **changes: object) -> Call:
    asked = {"order": "good", "refund_key": key, "amount": 1, "lines": UNIT, "by": "staff:ada"}
    return call("refund", at, **{"status": 202, "refund": Refund(key, 1, "pending", UNIT)} | asked | changes)


def refused(key: str, at: float, code: str = "too_many_units") -> Call:
    return refund(key, at, status=409, code=code, refund=None)


def shown(at: float, *refunds: Refund, **changes: object) -> Call:
    return read(at, "good", **CONFIRMED, refunds=refunds, **changes)


def ship(parcel: str) -> Call:
    return call("ship", 5, status=202, order="good", shipment=parcel, lines=UNIT)


def stories(*calls: Call, promise: str = "D28", record: Record | None = None) -> str:
    record = record or honest_record()
    record.calls += calls
    return "\n".join(judge(record).stories[promise])


class ReturnsTest(unittest.TestCase):
    def test_a_unit_is_refunded_once_and_shipped_once(self) -> None:
        a, b = (Refund(key, 1, "pending", UNIT) for key in "ab")
        asked = refund("a", 5), refund("b", 6), ship("A"), ship("B")
        self.assertEqual(
            "", stories(*asked, shown(7, a._replace(status="failed"), b, shipments=("A",), parcels=(UNIT,)))
        )
        self.assertIn("refunded or shipped twice", stories(*asked, shown(7, a, b)))
        self.assertIn(
            "refunded or shipped twice", stories(*asked, shown(7, shipments=("A", "B"), parcels=(UNIT, UNIT)))
        )

    def test_the_ledger_counts_whatever_the_order_shows(self) -> None:
        record = honest_record()
        record.ledger += (entry("good", "refund", 7, contents={"refund": key, "amount": 1}) for key in "ab")
        self.assertIn("paid back twice", stories(refund("a", 5), refund("b", 6), record=record))

    def test_lines_are_shown_as_they_were_asked_for(self) -> None:
        self.assertIn("other lines", stories(refund("a", 5), shown(7, Refund("a", 1, "pending"))))
        self.assertIn("other lines", stories(ship("A"), shown(7, shipments=("A",), parcels=((),))))

    def test_only_units_that_are_taken_are_refused(self) -> None:
        self.assertEqual("", stories(refund("a", 5), refused("b", 6)))
        for calls in (
            [refused("b", 6)],
            [refund("a", 7), refused("b", 6)],
            [refund("a", 5), shown(5.5, Refund("a", 1, "failed", UNIT)), refused("b", 6)],
            [refund("a", 5), refund("b", 5), refused("a", 6)],
            [refund("a", 5), refused("b", 6, "no_such_line")],
        ):
            self.assertIn("units that were left", stories(*calls))


class StaffTest(unittest.TestCase):
    def test_a_refund_names_its_author_once(self) -> None:
        for authors, wrong in ((["staff:ada"], False), (["staff:bob"], True), ([], True), (["staff:ada"] * 2, True)):
            record = honest_record()
            record.actions += (Action("good", "refund", by, "a") for by in authors)
            self.assertEqual(wrong, bool(stories(refund("a", 5), promise="D31", record=record)), authors)

    def test_a_missing_scope_or_a_removed_key_gets_nothing(self) -> None:
        self.assertEqual("", stories(call("unentitled", 5, status=403), call("revoked", 5, status=401), promise="D31"))
        self.assertIn("without its scope", stories(call("unentitled", 5, status=202), promise="D31"))
        self.assertIn("removed key", stories(call("revoked", 5, view("good", **CONFIRMED)), promise="D31"))
