"""What a provider's outage excuses, and what it doesn't. In the honest record payment is down from 10 s to 40 s."""

import unittest

from outside.judge.evidence import Order
from outside.record import Call, Entry, Fault

from .story import call, entry, honest_record
from .test_judge import judge


def broken_with(*facts: Call | Entry | Fault) -> set[str]:
    record = honest_record()
    for fact in facts:
        {Call: record.calls, Entry: record.ledger, Fault: record.faults}[type(fact)].append(fact)
    return set(judge(record).broken)


def refused(operation: str, at: float) -> Entry:
    return entry("slow", operation, at, executed=False, result="refused", fault="refuse")


def timed_out(kind: str, at: float) -> Call:
    return call(kind, at, order="good", status=503, code="unavailable", end=at + 2.1)


class OutageTest(unittest.TestCase):
    def test_only_the_provider_that_must_note_a_request_excuses_its_503(self) -> None:
        for kind, needed, other in (("refund", "authorize", "reserve"), ("ship", "reserve", "authorize")):
            self.assertEqual(set(), broken_with(refused(needed, 29), timed_out(kind, 30)))
            self.assertEqual({"D5"}, broken_with(refused(other, 29), timed_out(kind, 30)))

    def test_a_shipment_needs_payment_from_a_cold_start_until_payment_has_served(self) -> None:
        cold = Fault("SIGKILL of all nodes", 20, 22, True, leaves_majority=False)
        self.assertEqual(set(), broken_with(cold, refused("authorize", 29), timed_out("ship", 30)))
        self.assertEqual({"D5"}, broken_with(cold, refused("authorize", 69), timed_out("ship", 70)))

    def test_a_sound_provider_excuses_a_503_only_while_it_sits_on_that_orders_note(self) -> None:
        for order, took_s, expected in (("good", 2.2, set()), ("good", 1.9, {"D5"}), ("bad", 2.2, {"D5"})):
            note = entry(order, "void", 30, executed=False, result="nothing", contents={"reason": "refund"})
            self.assertEqual(expected, broken_with(note._replace(took_s=took_s), timed_out("refund", 30)))

    def test_only_calls_to_payment_count_as_its_stampede(self) -> None:
        for operation, expected in (("void", {"P21"}), ("reserve", set())):
            self.assertEqual(expected, broken_with(refused(operation, 20.1), refused(operation, 20.5)))

    def test_a_check_decides_only_an_order_that_went_no_further(self) -> None:
        check = entry("slow", "check", 12, executed=False, result="out_of_stock")
        self.assertEqual(12, Order("slow", entries=[check]).decided())
        self.assertEqual(44, Order("slow", entries=[check, entry("slow", "book", 44)]).decided())
