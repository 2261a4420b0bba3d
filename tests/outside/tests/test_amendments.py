"""The judge's view of amended orders."""

import unittest

from outside.judge.restores import without_the_forgotten
from outside.record import Record, Restore, Wait, digest

from .story import call, entry, honest_record, read, view
from .test_judge import judge


def amended_record(asked_at: float | None = 2.15, shown: bool = True, captured: int = 3) -> Record:
    """The order `good` gets a discount between its reservation and its booking."""
    record = honest_record()
    intent = record.intents[0]._replace(amendment={"adjustments": [{"kind": "discount", "amount": -2}]})
    record.intents[0] = intent
    changes = {"amended": True, "total": 3, "digest": digest(intent.amended().body)} if shown else {}
    for each in record.calls:
        each.views[:] = (v._replace(**changes) if v.id == "good" and each.start > 3 else v for v in each.views)
    for line in record.ledger:
        if (line.order, line.operation) == ("good", "capture"):
            line.contents["amount"] = captured
    if asked_at is not None:
        record.calls.append(call("amend", asked_at, status=202, order="good"))
    return record


def moved_record(status: int = 202, booked: bool = False, seen_at: float = 60, reason: str | None = None) -> Record:
    """A restore forgets the new address of `good`, which is cancelled though nobody has asked for that."""
    record = honest_record()
    record.intents[0] = record.intents[0]._replace(amendment={"ship_to": {"name": "Mover"}})
    record.restores.append(Restore(40, 50, 50.5))
    record.ledger[:] = (line for line in record.ledger if booked or (line.order, line.operation) != ("good", "book"))
    ending = {"version": 20, "status": "cancelled", "reason": reason}
    next(each for each in record.calls if each.kind == "audit").views[2] = view("good", **ending)
    record.calls.append(call("amend", 45, *[view("good")] * (status == 202), status=status, order="good"))
    record.calls.append(read(seen_at, "good", **ending))
    return without_the_forgotten(record)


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

    def test_a_lost_address_cancels_only_an_order_that_is_not_booked_and_only_after_the_restore(self) -> None:
        self.assertNotIn("nobody asked to cancel", stories(moved_record(), "P13"))
        for record in (moved_record(status=409), moved_record(booked=True), moved_record(seen_at=30)):
            self.assertIn("nobody asked to cancel", stories(record, "P13"))

    def test_an_amending_pass_outlasts_a_restore(self) -> None:
        self.assertIn("a restore lost a pass", stories(moved_record(reason="wait_timed_out"), "D23"))

    def test_a_hold_that_is_renewed_after_an_amendment_is_for_the_new_total(self) -> None:
        for asked_at, renewed_as_amended, wrong in ((2.15, True, False), (2.15, False, True), (9, True, True)):
            record = amended_record(asked_at)
            again = entry("good", "authorize", 6)
            again.contents.update({"amount": 3} | record.intents[0].amendment if renewed_as_amended else {})
            record.ledger += [entry("good", "void", 5, undone=[20]), again]
            self.assertEqual(wrong, any("a call differs" in story for story in judge(record).stories["P19"]))

    def test_a_first_hold_may_be_for_the_new_total_only_after_the_amendment(self) -> None:
        for asked_at, shown, wrong in ((1.9, True, False), (2.15, True, True), (1.9, False, True)):
            record = amended_record(asked_at, shown, captured=3 if shown else 5)
            record.ledger[0].contents.update({"amount": 3} | record.intents[0].amendment)
            self.assertEqual(wrong, any("a call differs" in story for story in judge(record).stories["P19"]))

    def test_an_amendment_is_too_early_only_before_its_wait_has_opened_and_then_changes_nothing(self) -> None:
        for state, shown, story in (("ahead", False, ""), ("open", False, "had opened"), ("ahead", True, "refused")):
            record = amended_record(asked_at=None, shown=shown, captured=3 if shown else 5)
            record.calls.append(read(1.8, "good", waits=(Wait("grace", state),)))
            record.calls.append(call("amend", 1.9, status=409, code="not_amendable", order="good", name="grace"))
            stories = "".join(judge(record).stories["D25"])
            self.assertEqual((bool(story), True), (bool(stories), story in stories))
