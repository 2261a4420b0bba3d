"""What the judge excuses after a restore, and what it doesn't.

The copy is taken while `slow` is stuck. A forgotten replay then has it confirmed and captured.
"""

import unittest

from outside.judge import examine_the_forgotten
from outside.judge.restores import without_the_forgotten
from outside.judge.verdicts import Verdicts
from outside.record import NO_INTENT, Call, Entry, Fault, Intent, Record, Refund, Restore, after_erasure, digest

from .story import CONFIRMED, REJECTED, STUCK, call, entry, honest_record, intent, read, view
from .test_judge import judge

RETRACED = CONFIRMED | {"version": (1 << 42) + 11, "replays": 0, "uncounted": True}


def restored_record() -> Record:
    record = honest_record()
    record.restores.append(Restore(40.5, 50, 50.5))
    record.faults.append(Fault("all nodes restored", 49, 55, True, leaves_majority=False))
    record.calls += [read(47, "slow", replays=1, **CONFIRMED), read(52, "slow", **RETRACED)]
    next(each for each in record.calls if each.kind == "audit").views[0] = view("slow", **RETRACED)
    return record


def late(operation: str, at: float, order: str = "late", **changes: object) -> Entry:
    """A call for the fourth body, which the honest record refuses."""
    contents = entry("good", operation, at).contents | {name: intent(3).body[name] for name in OWN_FIELDS}
    return entry(order, operation, at, contents=contents)._replace(**changes)


def before_the_restore(*facts: Call | Entry | Intent) -> Verdicts:
    record, verdicts = restored_record(), Verdicts()
    for fact in facts:
        {Call: record.calls, Entry: record.ledger, Intent: record.intents}[type(fact)].append(fact)
    examine_the_forgotten(record, verdicts)
    return verdicts


OWN_FIELDS = ("payment_token", "ship_to")
LATE = view("good", id="late", intent=3, digest=digest(intent(3).body))
ACCEPTED = call("place", 45, LATE, intent=3)
UNANSWERED = call("place", 45, intent=3, status=0)
RIVAL = intent(4)._replace(key=intent(3).key)
REUSED = call("place", 47, intent=4, status=422, code="key_reused")
OLDER = view("slow", replays=1, **CONFIRMED), view("bad", **REJECTED), view("good", **CONFIRMED)
FORGOTTEN_WRONGS: list[tuple[str, str, list[Call | Entry | Intent]]] = [
    ("P2", "404 for an order", [ACCEPTED, call("read", 46, order="late", status=404, code="not_found")]),
    ("P3", "authorize twice", [ACCEPTED, late("authorize", 46), late("authorize", 47)]),
    ("P3", "capture twice", [ACCEPTED, late("capture", 46), late("capture", 47)]),
    ("P5", "book twice", [UNANSWERED, late("book", 46), late("book", 47)]),
    ("P7", "a listing lacks", [ACCEPTED, call("list", 48, *OLDER, walk=1)]),
    ("P7", "a listing lacks", [ACCEPTED, call("list", 48, OLDER[0], walk=1, more=True)]),
    ("P7", "repeated or unsorted", [ACCEPTED, call("list", 48, *OLDER, LATE, walk=1)]),
    ("P7", "shown another order", [ACCEPTED, call("foreign", 46, LATE, order="late", customer="eve")]),
    ("P9", "refused although", [ACCEPTED, call("place", 46, intent=3, status=503, code="backlog_full")]),
    ("P13", "nobody asked to cancel", [call("place", 45, LATE._replace(status="cancelled"), intent=3)]),
    ("P17", "two orders under one key", [ACCEPTED, call("place", 46, LATE._replace(id="twin"), intent=3)]),
    ("P17", "two orders under one key", [ACCEPTED, late("authorize", 46, "twin")]),
    ("P17", "key_reused, but no other body", [RIVAL, REUSED]),
    ("P18", "never sent, or refused every time", [late("authorize", 46)]),
    ("P19", "shown with other content", [call("place", 45, LATE._replace(total=6), intent=3)]),
    ("P19", "a call differs", [UNANSWERED, late("authorize", 46, contents=late("book", 0).contents | {"amount": 6})]),
    ("D33", "an answer that this request should not get", [call("place", 45, intent=3, status=500)]),
    ("D16", "reserve on an expired hold", [ACCEPTED, late("authorize", 46, expires=47), late("reserve", 48)]),
]


def came_back(placed_at: float) -> Record:
    """The fourth body was authorized. It is back without its basket, and cancelled."""
    record = restored_record()
    ending = {"version": 20, "status": "cancelled", "step": "done", "hold": "none"}
    bare = LATE._replace(intent=NO_INTENT, digest=0, **ending)
    hold = late("authorize", placed_at + 0.1)
    note = late("void", 51, executed=False, result="nothing", contents={"reason": "cancelled"}, position="1")
    record.ledger += [hold, note, late("void", 52, undone=[hold.seq])]
    record.calls += [call("place", placed_at, LATE, intent=3), call("place", 56, bare, intent=3, replayed=True)]
    next(each for each in record.calls if each.kind == "audit").views.insert(0, bare)
    return record


def broken(record: Record) -> set[str]:
    """Leaves out C2, since this record has only one ending."""
    return set(judge(without_the_forgotten(record)).broken) - {"C2"}


class RestoreTest(unittest.TestCase):
    def test_a_recovered_order_shows_what_the_providers_did(self) -> None:
        self.assertEqual(set(), broken(restored_record()))

    def test_a_forgotten_replay_may_be_missing_only_from_a_count_that_reads_null(self) -> None:
        record = restored_record()
        audit = next(each for each in record.calls if each.kind == "audit")
        audit.views[0] = audit.views[0]._replace(uncounted=False)
        self.assertIn("P6", broken(record))

    def test_a_charge_after_a_restore_needs_a_replay_after_it(self) -> None:
        for replays, expected in (([], True), ([call("replay_all", 51)], False)):
            record = restored_record()
            record.ledger.append(entry("slow", "capture", 51.5))
            record.calls += replays
            self.assertEqual(expected, "P13" in broken(record))

    def test_a_forgotten_answer_had_to_be_true(self) -> None:
        for charge, expected in (("charged", set()), ("uncharged", {"P6", "P15"})):
            answer = read(48, "slow", replays=1, **CONFIRMED | {"version": 10, "charge": charge})
            self.assertEqual(expected, set(before_the_restore(answer, UNANSWERED, late("authorize", 46)).broken))

    def test_an_order_that_nobody_was_shown_explains_a_reused_key(self) -> None:
        for trace in ([], [late("authorize", 46)], [late("lookup", 46, executed=False, contents={})]):
            self.assertEqual({}, before_the_restore(UNANSWERED, RIVAL, REUSED, *trace).broken)

    def test_each_wrong_record_of_a_forgotten_time_is_caught(self) -> None:
        for promise, heading, facts in FORGOTTEN_WRONGS:
            with self.subTest(promise=promise, heading=heading):
                stories = before_the_restore(*facts).stories[promise]
                self.assertTrue(any(story.startswith(heading) for story in stories), stories)

    def test_a_restore_explains_no_further_hold(self) -> None:
        record = restored_record()
        record.ledger = [line for line in record.ledger if line.order != "slow"]
        for start in (10.5, 41.5, 60):
            hold = entry("slow", "authorize", start)
            record.ledger += [hold, entry("slow", "void", start + 0.2, undone=[hold.seq])]
        self.assertIn("P3", broken(record))

    def test_an_order_accepted_after_the_copy_may_be_lost_only_if_no_provider_heard_of_it(self) -> None:
        for line, caught in (
            (late("authorize", 46, executed=False, result="refused"), False),
            (late("authorize", 46, executed=False, result="declined", position="1"), True),
            (late("authorize", 46), True),
        ):
            record = restored_record()
            record.calls += [ACCEPTED, call("read", 56, order="late", status=404, code="not_found")]
            record.ledger.append(line)
            self.assertEqual(caught, "P2" in broken(record))

    def test_only_an_order_accepted_after_the_copy_may_lose_its_basket(self) -> None:
        self.assertEqual(set(), broken(came_back(45)))
        self.assertIn("P19", broken(came_back(40.2)))

    def test_an_order_that_waited_for_the_backup_may_lose_nothing(self) -> None:
        unheard = restored_record()
        unheard.calls.append(ACCEPTED)
        for promise, record in (("P2", unheard), ("P17", came_back(45))):
            record.restores[0] = record.restores[0]._replace(source="backup")
            self.assertEqual(set(), broken(record))
            record.restores[0] = record.restores[0]._replace(source="backup-wait")
            self.assertIn(promise, broken(record))

    def test_the_key_of_an_order_that_came_back_makes_no_second_one(self) -> None:
        record = came_back(45)
        record.calls.append(call("place", 57, LATE._replace(id="twin"), intent=3))
        self.assertIn("P17", broken(record))

    def test_a_shard_may_not_answer_before_its_recovery(self) -> None:
        record = restored_record()
        record.calls.append(read(50.2, "good", **CONFIRMED))
        self.assertEqual({"D17"}, broken(record))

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

    def test_a_stuck_order_may_not_doubt_its_charge(self) -> None:
        record = restored_record()
        record.calls.append(read(51, "slow", **STUCK | {"version": 12, "hold": "unknown", "charge": "unknown"}))
        self.assertIn("P12", broken(record))

    def test_a_hold_voided_since_the_copy_may_not_be_claimed(self) -> None:
        record = restored_record()
        record.calls.append(read(53, "bad", version=9, status="rejected", hold="held", reason="undeliverable"))
        self.assertIn("voided before the restore", judge(without_the_forgotten(record)).stories["P15"][0])

    def test_a_status_from_before_the_copy_may_not_go_back(self) -> None:
        record = restored_record()
        record.calls.append(read(53, "slow", **RETRACED | {"version": 12, "status": "pending"}))
        self.assertIn("P6", broken(record))

    def test_a_forgotten_version_may_not_be_undercut_or_used_again(self) -> None:
        for version in (5, 9):
            record = restored_record()
            record.calls.append(read(51, "slow", **RETRACED | {"version": version, "replays": 2}))
            stories = judge(without_the_forgotten(record)).stories["P6"]
            self.assertTrue(any("went back across a restore" in story for story in stories))

    def test_no_shipment_may_be_forgotten(self) -> None:
        record = restored_record()
        record.calls.append(read(48, "slow", **RETRACED | {"version": 10, "shipments": ("Post JD1",)}))
        self.assertEqual({"D20"}, broken(record))

    def test_a_forgotten_answer_tells_which_body_an_erased_order_had(self) -> None:
        for left, expected in ((digest(after_erasure(intent(3).body)), set()), (0, {"P19"})):
            record = came_back(45)
            audit = next(each for each in record.calls if each.kind == "audit")
            audit.views[0] = audit.views[0]._replace(erased=True, digest=left)
            record.calls[-1] = call("erase", 57, status=202, customer="ada")
            record.calls.append(call("cancel", 46, order="late", status=0))
            self.assertEqual(expected, broken(record) - {"D21"})  # Ada's other orders still show their addresses

    def test_no_cancellation_may_be_forgotten(self) -> None:
        record = restored_record()
        record.calls.append(read(48, "slow", **STUCK | {"version": 10, "status": "cancelled"}))
        stories = judge(without_the_forgotten(record)).stories
        self.assertTrue(any("ended otherwise" in story for story in stories["P6"]))

    def test_a_restore_that_met_too_few_endings_is_caught(self) -> None:
        stories = judge(without_the_forgotten(restored_record())).stories["C2"]
        self.assertTrue(any("'unbooked'" in story for story in stories))
        self.assertFalse(any("'captured'" in story for story in stories))

    def test_a_refund_that_only_a_forgotten_read_showed_must_come_back(self) -> None:
        record = restored_record()
        self.assertNotIn("D19", judge(without_the_forgotten(record)).broken)
        refunding = CONFIRMED | {"version": 10, "replays": 1, "refunds": (Refund("ref_1", 1, "pending"),)}
        record.calls.append(read(48, "slow", **refunding))
        self.assertIn("D19", judge(without_the_forgotten(record)).broken)

    def test_an_order_that_only_its_stock_check_saved_needs_a_request_for_those_goods(self) -> None:
        bare = LATE._replace(intent=NO_INTENT, digest=0, **REJECTED | {"reason": "out_of_stock"})
        for tries, amount, phantom in (([UNANSWERED], 5, False), ([UNANSWERED], 6, True), ([], 5, True)):
            with self.subTest(tries=tries, amount=amount):
                record = restored_record()
                asked = {"customer": "ada", "amount": amount, "lines": late("book", 0).contents["lines"]}
                record.ledger.append(
                    late("check", 46, executed=False, result="out_of_stock", contents=asked, position="1")
                )
                next(each for each in record.calls if each.kind == "audit").views.insert(0, bare)
                record.calls += tries
                self.assertEqual({"P7", "P18"} if phantom else set(), broken(record))
