"""The judge's view of holds that expire."""

import unittest

from outside.record import Entry, Fault, Record

from .story import STUCK, entry, honest_record, read
from .test_judge import judge


def renewed_record(*more: Entry) -> Record:
    """The first hold of `slow` expires. It gets its second after the replay, at 42."""
    record = honest_record()
    record.calls = [each for each in record.calls if (each.kind, each.order) != ("read", "slow")]
    record.ledger += [entry("slow", "authorize", 11.5, expires=19.5), *more]
    record.ledger.sort(key=lambda line: line.at)
    return record


def paid_unasked(expires: float, *more: Entry) -> Record:
    """The capture of `good` finds no hold at 7, and the cluster pays for it again before anybody asks for a replay."""
    record = honest_record()
    record.calls = [each for each in record.calls if (each.kind, each.order) != ("read", "good")]
    record.faults = [fault for fault in record.faults if fault.name != "poison"]
    record.calls[-1].views[2] = record.calls[-1].views[2]._replace(replays=1)
    record.ledger[0] = record.ledger[0]._replace(expires=expires)
    of_the_hold = {"executed": False, "contents": {"of": "key-20"}}
    record.ledger[3:5] = [
        entry("good", "capture", 7, result="no_hold", **of_the_hold),
        entry("good", "void", 7.5, result="nothing", **of_the_hold),
        entry("good", "authorize", 8),
        entry("good", "capture", 9),
        entry("good", "dispatch", 9.1),
        *more,
    ]
    record.ledger.sort(key=lambda line: line.at)
    return record


class HoldsTest(unittest.TestCase):
    def test_only_an_expired_hold_is_replaced_unasked(self) -> None:
        self.assertEqual({}, judge(paid_unasked(6)).stories)
        for expires in (6, 600):
            taken_away = paid_unasked(expires, entry("good", "void", 5, undone=[20]))
            self.assertEqual({"P3", "P13"}, {*judge(taken_away).broken})

    def test_that_replay_reserves_nothing_again(self) -> None:
        again = entry("good", "release", 8.2, undone=[21]), entry("good", "reserve", 8.5)
        self.assertEqual({"P4"}, {*judge(paid_unasked(6, *again)).broken})

    def test_a_second_hold_needs_the_void_of_the_expired_one(self) -> None:
        void = entry("slow", "void", 41.5, executed=False, result="nothing", contents={"of": "key-115"})
        self.assertEqual({}, judge(renewed_record(void)).stories)
        self.assertIn("P3", judge(renewed_record()).broken)
        self.assertIn("P3", judge(renewed_record(void._replace(contents={"of": "another"}))).broken)

    def test_work_on_an_expired_hold_is_caught(self) -> None:
        record = honest_record()
        record.ledger[0] = record.ledger[0]._replace(expires=2.15)
        self.assertEqual(["book on an expired hold"], [s.splitlines()[0] for s in judge(record).stories["D16"]])

    def test_a_booking_that_executes_after_the_end_is_caught_though_it_arrived_in_time(self) -> None:
        record = honest_record()
        record.ledger[0] = record.ledger[0]._replace(expires=2.15)
        record.ledger[2] = record.ledger[2]._replace(received=2.12)
        self.assertIn("D16", judge(record).broken)

    def test_a_hold_is_not_given_up_before_its_margin(self) -> None:
        for at, false in ((12, True), (15, False)):
            record = renewed_record()
            record.calls.append(read(at, "slow", **STUCK | {"reason": "hold_expired"}))
            self.assertEqual(false, "D16" in judge(record).broken)

    def test_a_false_expiry_is_caught(self) -> None:
        record = honest_record()
        record.calls.append(read(33, "slow", **STUCK | {"version": 5, "reason": "hold_expired"}))
        self.assertIn("D16", judge(record).broken)

    def test_a_short_hold_that_parks_a_healthy_order_is_caught(self) -> None:
        record = honest_record()
        record.faults.append(Fault("short holds", 10, 12, False))
        self.assertTrue(judge(record).stories["D16"][0].startswith("stuck with healthy providers"))
