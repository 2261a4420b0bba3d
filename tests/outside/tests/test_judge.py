"""The judge passes an honest record, and names the right promise for each way of doctoring it."""

import unittest

from outside.judge import conclude, examine
from outside.judge.evidence import Evidence
from outside.judge.verdicts import Verdicts
from outside.record import Call, Entry, Fault, Letter, Record, Stock

from .story import CONFIRMED, REJECTED, STUCK, call, entry, honest_record, intent, read, unavailable, view

WAITING = {"version": 3, "hold": "none", "reason": "payment_unavailable"}
SECOND_ID = view("good")._replace(id="twin")

ADDED: list[tuple[str, str, list[Call | Entry | Fault | Letter]]] = [
    ("P2", "404 for an order", [call("read", 5, order="good", status=404, code="not_found")]),
    ("P2", "the audit lacks", [entry("ghost", "authorize", 5)]),
    ("P3", "authorize twice", [entry("good", "authorize", 5)]),
    ("P3", "authorize twice", [entry("bad", "authorize", 5), entry("bad", "void", 6, undone=[50])]),
    ("P3", "capture twice", [entry("good", "capture", 5)]),
    ("P3", "undone twice", [entry("bad", "void", 5, undone=[30])]),
    ("P4", "reserve twice", [entry("slow", "reserve", 50)]),
    ("P5", "book twice", [entry("good", "book", 5)]),
    ("P5", "dispatch twice", [entry("good", "dispatch", 5)]),
    ("P19", "dispatch without a live", [entry("slow", "dispatch", 44.5)]),
    ("P15", "claims", [read(2.35, "good", awaits_dispatch=False, **CONFIRMED | {"version": 8})]),
    ("P6", "went back", [read(5, "good")]),
    ("P6", "went back", [read(5, "good", **REJECTED | {"version": 10})]),
    ("P6", "went back", [read(19, "slow", attempt=3, **WAITING)]),
    ("P6", "went back", [read(33, "slow", **STUCK | {"status": "pending"})]),
    ("P6", "went back", [call("list", 5, view("bad", **REJECTED), view("good"), walk=1)]),
    ("P7", "a listing lacks", [call("list", 1.7, view("good"), walk=1, more=True)]),
    ("P7", "a listing lacks", [call("list", 1.7, walk=1)]),
    ("P7", "repeated or unsorted", [call("list", 1.7, view("bad"), walk=1, more=True)] * 2),
    ("P7", "shown another order", [call("foreign", 1.7, view("good"), order="good", customer="eve")]),
    ("P8", "refused under", [call("place", 10.5, intent=3, status=503, code="backlog_full")]),
    ("P8", "still refused", [Fault("recovered", 11.5, 13, False)]),
    ("P9", "refused although", [call("place", 13, intent=2, status=503, code="backlog_full")]),
    ("P9", "no answer", [call("place", 13, intent=3, status=0)]),
    ("P9", "accepted past", [call("place", 13, view("slow", id="extra", intent=3), intent=3)]),
    ("P10", "no reason", [read(17, "slow", attempt=1, **WAITING)]),
    ("P11", "stuck early", [read(20, "slow", **STUCK)]),
    ("P11", "not stuck", [read(39, "slow", attempt=5, **WAITING)]),
    ("P12", "denies", [entry("slow", "authorize", 12), entry("slow", "void", 41.5, undone=[120])]),
    ("P13", "an acknowledged cancel", [call("cancel", 33, view("slow", **STUCK), order="slow")]),
    ("P13", "an acknowledged replay", [call("replay", 33, view("slow", **STUCK), order="slow")]),
    ("P13", "more replays", [read(41.5, "slow", version=6, status="replaying", replays=2)]),
    ("D5", "unavailable with no", [call("read", 8, order="good", status=503, code="unavailable")]),
    ("P13", "nobody asked", [read(40.5, "slow", version=5, status="replaying", replays=1)]),
    ("P13", "a letter was left", [Letter(8, 8.1, "payment", "ada", "good", "payment_unavailable")]),
    ("P13", "a letter was left", [Letter(8, 8.1, "payment", "ada", "good", "processing_error")]),
    ("P15", "claims", [read(1.9, "good", version=2, hold="held")]),
    ("P15", "claims", [read(5, "good", tracking_number="made up", **CONFIRMED)]),
    ("P15", "claims", [read(5, "bad", **REJECTED | {"reason": "payment_declined"})]),
    ("P15", "claims", [read(1.3, "good", version=2, charge="unknown")]),
    ("P6", "went back", [read(5, "good", **CONFIRMED | {"version": 10, "charge": "unknown"})]),
    ("P15", "claims", [read(33, "slow", **STUCK | {"version": 5, "status": "cancelled"})]),
    ("P15", "denies", [read(3.25, "bad", **REJECTED)]),
    ("P15", "denies", [read(2.5, "good", **CONFIRMED | {"charge": "uncharged"})]),
    ("P16", "partly done", [entry("good", "release", 5, undone=[21])]),
    ("P17", "two orders", [call("place", 1.1, SECOND_ID, intent=0, replayed=True)]),
    ("P17", "two answers", [call("place", 1.1, view("good"), intent=0)]),
    ("P17", "given the order", [call("place", 1.1, view("good"), intent=3, replayed=True)]),
    ("P17", "key_reused", [call("place", 1.1, intent=0, status=422, code="key_reused")]),
    ("P18", "never sent", [call("list", 13, view("slow", id="refused", intent=3), walk=1)]),
    ("P19", "shown with other", [read(1.1, "good", total=6)]),
    ("P19", "a call differs", [entry("good", "capture", 5, contents={"amount": 6})]),
    ("P19", "book without", [entry("bad", "book", 5)]),
    ("P19", "book without", [entry("bad", "book", 5, received=3.2)]),
    ("P19", "reserve without", [entry("bad", "reserve", 5)]),
    ("P21", "many calls", [entry("slow", "authorize", 20, executed=False, result="refused")] * 2),
    ("P22", "a healthy order", [Fault("poison", 10, 12, False)]),
    ("P23", "a shard stalled", [Fault("SIGKILL", 2, 9, True)]),
    ("P23", "many calls", [entry("good", "lookup", 2, executed=False)] * 21),
    ("P7", "shown to the holder", [call("forbidden", 1.7, view("good"), order="good")]),
    ("D7", "refused under", [call("place", 10.5, intent=3, status=503, code="backlog_full")]),
    ("D10", "a shard kept", [Fault("SIGKILL", 4, 6.9, True, victims=[1]), unavailable(4.1)]),
    ("D10", "a cut-off node", [Fault("cut off", 4, 6, True, victims=[0]), unavailable(4.1, end=7)]),
    ("D11", "'SIGKILL' reached", [Fault("SIGKILL", 4, 5, True, victims=[1], spared=[0]), unavailable(4.1)]),
    ("D12", "an order failed", [Fault("drain", 4, 5, True, planned="move"), unavailable(4.1), unavailable(4.2)]),
    ("D12", "an order failed", [Fault("roll", 4, 5, True, planned="restart"), unavailable(4.1), unavailable(4.2)]),
    ("D13", "slow accepts", [Fault("restart", 4, 5, True, planned="restart"), unavailable(4.1, end=4.4)]),
    ("D13", "slow accepts", [Fault("drain", 4, 5, True, planned="move"), unavailable(4.1, end=4.4)]),
    ("D2", "two states", [read(1.1, "good", hold="none")]),
    ("D3", "ended early", [call("wait", 11.1, view("slow"), order="slow", after_version=1, wait_s=2)]),
    ("D3", "went on", [call("wait", 17, view("slow"), order="slow", after_version=1, wait_s=9, end=26)]),
    ("D4", "a key was sent", [entry("good", "authorize", 5, key="key-20", executed=False)]),
    ("D33", "an answer", [call("cancel", 33, order="slow", status=409, code="turned_down")]),
    ("D33", "an answer", [call("cancel", 33, order="slow", status=409, code="booked")]),
    ("D33", "an answer", [call("read", 5, order="good", status=500, code="internal_error")]),
]


def judge(record: Record) -> Verdicts:
    return conclude(record, examine(Evidence(record)))


class JudgeTest(unittest.TestCase):
    def assert_caught(self, record: Record, promise: str, words: str) -> None:
        stories = judge(record).stories
        self.assertTrue(any(story.startswith(words) for story in stories[promise]), dict(stories))

    def test_an_honest_record_passes(self) -> None:
        self.assertEqual({}, judge(honest_record()).stories)

    def test_only_a_refused_capture_lets_a_confirmed_order_count_a_replay(self) -> None:
        for refused, replays in ((True, 1), (False, 1), (True, 2)):
            with self.subTest(refused=refused, replays=replays):
                record = honest_record()
                record.calls = [call for call in record.calls if call.kind != "audit" and call.order != "good"]
                record.calls.append(read(2.35, "good", **CONFIRMED | {"version": 5, "charge": "charging"}))
                record.calls.append(read(4, "good", **CONFIRMED | {"replays": replays}))
                if refused:
                    record.ledger.append(entry("good", "capture", 2.4, executed=False, result="no_hold"))
                self.assertEqual(refused and replays == 1, "P6" not in judge(record).stories)

    def test_an_older_answer_to_an_overlapping_read_passes(self) -> None:
        record = honest_record()
        record.calls.append(read(1.9, "good")._replace(end=5))
        self.assertEqual({}, judge(record).stories)

    def test_only_a_repeated_key_is_excused_by_an_archive_that_goes_away(self) -> None:
        for key, away_from, excused in [(0, 4.1, True), (3, 4.1, False), (0, 4.9, False)]:
            with self.subTest(key=key, away_from=away_from):
                record = honest_record()
                record.faults.append(Fault("SIGKILL", 4, 5, True, victims=[1], spared=[0]))
                record.faults.append(Fault("archive away", away_from, 9, False))
                record.calls.append(unavailable(4.05, end=4.2)._replace(intent=key))
                self.assertEqual(excused, "D11" not in judge(record).stories)

    def test_an_absent_archive_explains_no_503_about_an_order_that_it_cannot_have(self) -> None:
        def failed_read(order: str) -> Call:
            return call("read", 20, order=order, status=503, code="unavailable")

        cases = {
            "a finished order": (failed_read("good"), True),
            "its key": (unavailable(20)._replace(intent=0), True),
            "an open order": (failed_read("slow"), False),
            "the key of an open order": (unavailable(20)._replace(intent=2), False),
            "a new key": (unavailable(20), False),
        }
        for name, (failed, excused) in cases.items():
            with self.subTest(name):
                record = honest_record()
                record.faults.append(Fault("archive away", 19, 25, False))
                record.calls.append(failed)
                self.assertEqual(excused, "D5" not in judge(record).broken)

    def test_only_a_refused_key_is_asked_for_a_token(self) -> None:
        for number, at, needed in ((3, 13, True), (3, 11.5, False), (2, 11, False)):
            with self.subTest(number=number, at=at):
                record = honest_record()
                record.calls.append(call("challenged", at, intent=number, status=409, code="stale_token"))
                self.assertEqual(needed, "D5" not in judge(record).broken)

    def test_no_restart_excuses_an_unknown_charge(self) -> None:
        record = honest_record()
        record.faults.append(Fault("SIGKILL of all nodes", 1.2, 3, True, leaves_majority=False))
        record.calls.append(read(1.25, "good", version=2, charge="unknown")._replace(end=3.5))
        self.assert_caught(record, "P15", "claims")

    def test_a_provider_in_trouble_excuses_only_a_cancellation_that_has_waited_for_its_note(self) -> None:
        for kind, took_s, excused in (("cancel", 2, True), ("cancel", 0.1, False), ("read", 2, False)):
            with self.subTest(kind=kind, took_s=took_s):
                record = honest_record()
                record.ledger.append(entry("slow", "void", 33, executed=False, result="refused", fault="refuse"))
                record.calls.append(call(kind, 33, order="slow", status=503, code="unavailable", end=33 + took_s))
                self.assertEqual(excused, "D5" not in judge(record).broken)

    def test_a_slow_note_explains_a_503_only_if_it_outlasted_the_wait(self) -> None:
        for received, took_s, excused in ((50.1, 2.2, True), (50.1, 1.5, False), (49, 2.2, False)):
            with self.subTest(received=received, took_s=took_s):
                record = honest_record()
                note = entry("good", "void", received, executed=False, contents={"reason": "refund"}, took_s=took_s)
                record.ledger.append(note)
                record.calls.append(call("refund", 50, order="good", status=503, code="unavailable", end=52.4))
                self.assertEqual(excused, "D5" not in judge(record).broken)

    def test_order_unknown_is_a_denial_too(self) -> None:
        for kind, expected in (("foreign", {"D33"}), ("read", {"P2", "D33"})):
            record = honest_record()
            record.calls.append(call(kind, 50, order="good", status=503, code="order_unknown"))
            self.assertEqual(expected, {*judge(record).broken})

    def test_another_customers_id_may_be_unknown_only_if_it_is_of_the_same_bucket(self) -> None:
        record = honest_record()
        order = "ord_345f66a9c1c006608768"
        record.calls.append(call("foreign", 50, order=order, status=503, code="order_unknown"))
        self.assertEqual(set(), {*judge(record).broken})

    def test_added_lines_are_caught(self) -> None:
        for number, (promise, words, lines) in enumerate(ADDED):
            with self.subTest(number=number, promise=promise):
                record = honest_record()
                for line in lines:
                    lists = {Call: record.calls, Entry: record.ledger, Fault: record.faults, Letter: record.letters}
                    lists[type(line)].append(line)
                self.assert_caught(record, promise, words)

    def test_a_lost_order_is_caught(self) -> None:
        record = honest_record()
        record.calls[-1].views.pop()
        self.assert_caught(record, "P1", "accepted around a node fault")
        self.assert_caught(record, "P2", "the audit lacks")

    def test_an_order_left_stuck_is_caught(self) -> None:
        record = honest_record()
        record.calls[-1].views[0] = view("slow", replays=1, **STUCK | {"version": 6})
        self.assert_caught(record, "P13", "stuck at the end")
        self.assert_caught(record, "P14", "not final")

    def test_a_list_that_is_oldest_first_is_caught(self) -> None:
        record = honest_record()
        record.calls[-1].views.reverse()
        self.assert_caught(record, "P7", "listed below an older order")

    def test_a_hold_that_is_never_voided_is_caught(self) -> None:
        record = honest_record()
        record.ledger = [line for line in record.ledger if line.operation != "void"]
        self.assert_caught(record, "P15", "denies")
        self.assert_caught(record, "P16", "partly done")

    def test_a_changed_body_that_makes_a_second_order_is_caught(self) -> None:
        record = honest_record()
        record.intents[1] = intent(1)._replace(key=intent(0).key)
        self.assert_caught(record, "P17", "two orders")

    def test_a_part_of_the_limit_that_no_shard_uses_is_caught(self) -> None:
        record = honest_record()
        record.setup = record.setup._replace(backlog_limit=2)
        self.assert_caught(record, "D7", "every shard refused")

    def test_a_letter_on_an_order_that_ended_in_a_node_fault_is_caught_once_that_is_over(self) -> None:
        record = honest_record()
        record.faults.append(Fault("SIGKILL", 3.5, 5, True))
        record.letters.append(Letter(7.5, 7.6, "payment", "ada", "good", "payment_unavailable"))
        self.assertEqual([], judge(record).stories["P13"])
        record.letters.append(Letter(8.5, 8.6, "payment", "ada", "good", "payment_unavailable"))
        self.assert_caught(record, "P13", "a letter was left")

    def test_a_payment_for_a_free_order_is_caught(self) -> None:
        record = honest_record()
        record.intents[0].body["adjustments"] = [{"kind": "discount", "amount": -5}]
        self.assert_caught(record, "P19", "a free order called payment")

    def test_metadata_that_no_provider_got_is_caught(self) -> None:
        record = honest_record()
        record.intents[0].body["metadata"] = {"cart": "7"}
        self.assert_caught(record, "P19", "a call differs")

    def test_a_payment_reference_that_no_provider_gave_is_caught(self) -> None:
        record = honest_record()
        record.calls.append(read(1.7, "good", payment_reference="pay_other", decline_code=None))
        self.assert_caught(record, "P15", "claims what no ledger shows")

    def test_leaked_stock_is_caught(self) -> None:
        record = honest_record()
        record.stock = [Stock("TEAPOT", 10, 7)]
        self.assert_caught(record, "P20", "sold and free")

    def test_a_false_sold_out_is_caught(self) -> None:
        record = honest_record()
        record.calls[-1].views[1] = view("bad", **REJECTED | {"reason": "out_of_stock"})
        self.assert_caught(record, "P20", "sold out although")
