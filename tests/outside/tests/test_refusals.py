"""The judge's view of claims, of tries that were refused or did nothing, and of shards beside a dead machine."""

import unittest

from outside.judge.service import BESIDE_A_DEAD_MACHINE
from outside.record import Call, Fault, Record, Restore

from .story import CONFIRMED, REJECTED, call, honest_record, read, unavailable, view
from .test_judge import judge


def claiming(limit: int, *calls: Call) -> Record:
    """Each order claims one unit. `good` and `slow` end confirmed, and `bad` is rejected."""
    record = honest_record()
    for intent in record.intents:
        intent.body["claims"] = [{"name": "sale", "quantity": 1, "limit": limit}]
    record.calls += calls
    return record


def limit_reached(at: float, intent: int = 3) -> Call:
    return call("place", at, intent=intent, status=409, code="limit_reached")


def stories(record: Record, promise: str) -> str:
    return "\n".join(judge(record).stories[promise])


class ClaimsTest(unittest.TestCase):
    def test_an_order_counts_until_it_is_undone(self) -> None:
        self.assertEqual("", stories(claiming(2), "D22"))
        self.assertIn("has more than the limit", stories(claiming(1), "D22"))
        self.assertIn("at one time", stories(claiming(2, read(12, "bad")), "D22"))

    def test_an_order_that_came_back_counts_once_its_recovery_has_ended(self) -> None:
        for recovered_at, wrong in ((10, True), (12, False)):
            record = claiming(1)
            record.returned.add("good")
            record.restores.append(Restore(0.5, 6, 7))
            record.faults.append(Fault("all nodes restored", 6, recovered_at, on_nodes=True))
            record.intents[1].body.pop("claims")
            self.assertEqual(wrong, "at one time" in stories(record, "D22"))

    def test_a_limit_refuses_only_when_it_is_full(self) -> None:
        self.assertEqual("", stories(claiming(2, limit_reached(2)), "D22"))
        self.assertIn("below the limit", stories(claiming(2, read(5, "bad", **REJECTED), limit_reached(6)), "D22"))


class RefusalsTest(unittest.TestCase):
    def test_a_refusal_rules_out_the_order_of_an_earlier_try(self) -> None:
        record = claiming(2, limit_reached(0.5, intent=0))
        self.assertEqual("", stories(record, "D29"))
        record.calls[0] = call("place", 0.1, intent=0, status=0)
        self.assertIn("under a refused key", stories(record, "D29"))

    def test_a_late_try_makes_no_order(self) -> None:
        self.assertEqual("", stories(claiming(2, call("late", 13, intent=3, status=409, code="stale_token")), "D29"))
        self.assertIn("a late try", stories(claiming(2, call("late", 13, view("slow"), intent=3, status=202)), "D29"))

    def test_tries_that_were_not_executed_make_no_order(self) -> None:
        record = honest_record()
        record.calls[0] = unavailable(1, not_executed=True)._replace(intent=0)
        self.assertIn("no try was executed", stories(record, "D29"))
        record.calls.append(unavailable(1.1)._replace(intent=0))
        self.assertEqual("", stories(record, "D29"))

    def test_nor_a_shipment(self) -> None:
        record = honest_record()
        record.calls[-1].views[2] = view("good", **CONFIRMED, shipments=("A",))
        record.calls.append(call("ship", 5, status=503, order="good", shipment="A", not_executed=True))
        self.assertIn("a shipment exists", stories(record, "D29"))


class StandInsTest(unittest.TestCase):
    def test_each_shard_must_accept_an_order_before_the_dead_machine_returns(self) -> None:
        for start, end, closed in ((10, 12, False), (5, 10, True)):
            record = honest_record()
            record.faults.append(Fault(BESIDE_A_DEAD_MACHINE, start, end, on_nodes=False))
            self.assertEqual(closed, "stayed closed" in stories(record, "D32"))
