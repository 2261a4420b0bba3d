"""What the judge excuses after a restore, and what it doesn't.

The copy is taken while `slow` is stuck. A forgotten replay then has it confirmed and captured.
"""

import unittest

from outside.judge import examine_the_forgotten
from outside.judge.restores import without_the_forgotten
from outside.judge.verdicts import Verdicts
from outside.record import Fault, Record, Restore, Stock

from .story import CONFIRMED, STUCK, call, entry, honest_record, read, view
from .test_judge import judge

UNCHECKED = STUCK | {"version": 10, "hold": "unknown", "charge": "unknown"}
RETRACED = CONFIRMED | {"version": 11, "replays": 1}


def restored_record() -> Record:
    record = honest_record()
    record.restores.append(Restore(40.5, 50))
    record.faults.append(Fault("all nodes restored", 49, 55, True, leaves_majority=False, restarts_all=True))
    record.calls += [read(47, "slow", replays=1, **CONFIRMED), read(52, "slow", **UNCHECKED)]
    next(each for each in record.calls if each.kind == "audit").views[0] = view("slow", **RETRACED)
    return record


def broken(record: Record) -> set[str]:
    """Leaves out C2, since this record has only one ending."""
    return set(judge(without_the_forgotten(record)).broken) - {"C2"}


class RestoreTest(unittest.TestCase):
    def test_an_order_may_go_back_to_its_copy_and_claim_nothing(self) -> None:
        self.assertEqual(set(), broken(restored_record()))

    def test_a_forgotten_replay_is_counted_again_when_its_order_leaves_stuck(self) -> None:
        record = restored_record()
        audit = next(each for each in record.calls if each.kind == "audit")
        audit.views[0] = audit.views[0]._replace(replays=0)
        self.assertIn("P6", broken(record))

    def test_a_forgotten_answer_had_to_be_true(self) -> None:
        for charge, expected in (("charged", set()), ("uncharged", {"P6", "P15"})):
            record, verdicts = restored_record(), Verdicts()
            record.calls.append(read(48, "slow", replays=1, **CONFIRMED | {"version": 10, "charge": charge}))
            record.ledger.append(entry("unanswered", "authorize", 46))
            examine_the_forgotten(record, verdicts)
            self.assertEqual(expected, set(verdicts.broken))

    def test_an_order_accepted_after_the_copy_may_be_lost_with_its_goods(self) -> None:
        record = restored_record()
        record.calls.append(call("place", 46, view("slow", id="late", intent=3), intent=3))
        record.calls.append(call("read", 56, order="late", status=404, code="not_found"))
        record.ledger.append(entry("late", "reserve", 46.5))
        record.stock = [Stock("TEAPOT", 10, 7)]
        self.assertEqual(set(), broken(record))

    def test_an_order_of_the_copy_may_not_be_lost(self) -> None:
        for line in (entry("early", "authorize", 40.2), entry("newer", "authorize", 56)):
            record = restored_record()
            record.ledger.append(line)
            self.assertIn("P2", broken(record))

    def test_a_forgotten_capture_or_booking_still_counts(self) -> None:
        for promise, operation in (("P3", "capture"), ("P5", "book")):
            record = restored_record()
            record.ledger.append(entry("slow", operation, 56))
            self.assertIn(promise, broken(record))

    def test_a_forgotten_capture_may_not_be_denied(self) -> None:
        record = restored_record()
        record.calls.append(read(51, "slow", **STUCK))
        self.assertIn("P12", broken(record))

    def test_a_hold_voided_since_the_copy_may_not_be_claimed(self) -> None:
        record = restored_record()
        record.calls.append(read(53, "bad", version=9, status="rejected", hold="held", reason="undeliverable"))
        self.assertIn("voided before the restore", judge(without_the_forgotten(record)).stories["P15"][0])

    def test_a_status_from_before_the_copy_may_not_go_back(self) -> None:
        record = restored_record()
        record.calls.append(read(53, "slow", **UNCHECKED | {"version": 11, "status": "pending"}))
        self.assertIn("P6", broken(record))

    def test_a_forgotten_version_may_not_be_undercut_or_used_again(self) -> None:
        for version in (5, 9):
            record = restored_record()
            record.calls.append(read(51, "slow", **UNCHECKED | {"version": version}))
            self.assertIn("went back across a restore", judge(without_the_forgotten(record)).stories["P6"][0])

    def test_a_cancellation_that_a_provider_heard_of_may_not_be_forgotten(self) -> None:
        record = restored_record()
        record.calls.append(read(48, "slow", **STUCK | {"version": 10, "status": "cancelled"}))
        stories = judge(without_the_forgotten(record)).stories
        self.assertFalse(any("ended otherwise" in story for story in stories["P6"]))
        record.ledger.append(entry("slow", "unbook", 48, executed=False, result="nothing"))
        stories = judge(without_the_forgotten(record)).stories
        self.assertTrue(any("ended otherwise" in story for story in stories["P6"]))

    def test_a_restore_that_met_too_few_endings_is_caught(self) -> None:
        stories = judge(without_the_forgotten(restored_record())).stories["C2"]
        self.assertTrue(any("'unbooked'" in story for story in stories))
        self.assertFalse(any("'captured'" in story for story in stories))
