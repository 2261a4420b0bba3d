"""The judge's view of shipments and erasures."""

import unittest

from outside.record import NO_INTENT, Record, after_erasure, digest

from .story import CONFIRMED, call, honest_record, intent, view
from .test_judge import judge


def shipped_record(*at_the_end: str) -> Record:
    record = honest_record()
    shipped = view("good", **CONFIRMED)._replace(version=10, shipments=("Post JD1",))
    record.calls[-1].views[-1] = shipped._replace(shipments=at_the_end)
    record.calls.append(call("ship", 50, shipped, status=202, order="good", shipment="Post JD1"))
    return record


def erased_record(status: int, erased: bool) -> Record:
    record = honest_record()
    if erased:
        record.calls[-1].views[:] = [
            each._replace(
                version=10, erased=True, intent=NO_INTENT, digest=digest(after_erasure(intent(each.intent).body))
            )
            for each in record.calls[-1].views
        ]
    record.calls.append(call("erase", 60, status=status, code=None if status == 202 else "not_erasable"))
    return record


class AfterSalesTest(unittest.TestCase):
    def test_honest_ones_pass(self) -> None:
        for record in (shipped_record("Post JD1"), erased_record(202, erased=True)):
            self.assertEqual({}, judge(record).stories)

    def test_a_shipment_is_shown_once_and_for_good(self) -> None:
        for shown in ((), ("Post JD1", "Post JD1"), ("Post JD1", "Post JD2")):
            self.assertIn("D20", judge(shipped_record(*shown)).broken)

    def test_only_an_accepted_erasure_erases_and_it_must(self) -> None:
        for record in (erased_record(202, erased=False), erased_record(409, erased=True)):
            self.assertIn("D21", judge(record).broken)

    def test_an_erased_order_keeps_its_lines(self) -> None:
        record = erased_record(202, erased=True)
        record.calls[-2].views[0] = record.calls[-2].views[0]._replace(digest=0)
        self.assertIn("P19", judge(record).broken)
