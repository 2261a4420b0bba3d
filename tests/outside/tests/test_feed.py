"""The judge passes an honest topic, repeats included, and catches each way of doctoring it."""

import json
import unittest

from outside.judge import examine
from outside.judge.evidence import Evidence
from outside.record import Event

from .story import call, honest_record, intent

STEPS = ["payment.authorized", "stock.reserved"]
COURSES = {
    "good": ["order.placed", *STEPS, "order.confirmed", "payment.captured"],
    "bad": ["order.placed", *STEPS, "order.rejected", "payment.released"],
    "slow": ["order.placed", "order.stuck", "order.replayed", *STEPS, "order.confirmed", "payment.captured"],
}


def topic(**courses: list[str]) -> list[Event]:
    data = {"customer": "ada", "lines": intent(0).body["lines"], "total": 5, "currency": "USD", "step": "payment"}

    def event(order: str, number: int, kind: str) -> Event:
        name = number if kind in ("order.stuck", "order.replayed") else kind.replace(".", "_")
        head = {"id": f"{order}.{name}", "subject": order, "ordersequence": number, "type": f"larkspur.{kind}.v1"}
        head["time"] = f"2027-01-15T08:00:{number:02}.000Z"
        return Event(0, order, json.dumps(head | {"data": data | {"version": number, "reason": "undeliverable"}}))

    return [event(order, *each) for order, kinds in (COURSES | courses).items() for each in enumerate(kinds, 1)]


def broken(events: list[Event]) -> int:
    record = honest_record()
    record.setup, record.events = record.setup._replace(feed=True), events
    return examine(Evidence(record)).broken["D14"]


class FeedTest(unittest.TestCase):
    def test_an_honest_topic_passes_with_late_repeats(self) -> None:
        self.assertEqual(0, broken(topic() + topic()[:2]))

    def test_only_an_earlier_erasure_takes_the_metadata_of_an_event(self) -> None:
        cases = (202, True, 61, 0), (202, True, 59, 1), (409, True, 61, 1), (202, False, 61, 1)
        for status, erased, appended, wrong in cases:
            record = honest_record()
            record.intents[0].body["metadata"] = {"cart": "1"}
            record.intents[0].body["lines"][0]["metadata"] = {"seller": "2"}
            record.calls[-1].views[-1] = record.calls[-1].views[-1]._replace(erased=erased)
            record.calls.append(call("erase", 60, status=status))
            events = topic(good=COURSES["good"] + ["order.erased"] * erased)
            record.setup = record.setup._replace(feed=True)
            record.events = [event._replace(appended=appended) for event in events]
            self.assertEqual(wrong, examine(Evidence(record)).broken["D14"])

    def test_no_event_has_metadata_long_after_its_erasure(self) -> None:
        for appended, wrong in (61, 0), (200, 1):
            record = honest_record()
            record.calls[-1].views[-1] = record.calls[-1].views[-1]._replace(erased=True)
            record.calls.append(call("erase", 60, status=202))
            record.setup = record.setup._replace(feed=True)
            first, *rest = topic(good=COURSES["good"] + ["order.erased"])
            value = first.value.replace('"data": {', '"data": {"private_metadata": {"phone": "1"}, ')
            record.events = [first._replace(value=value, appended=appended), *rest]
            self.assertEqual(wrong, examine(Evidence(record)).broken["D14"])

    def test_the_id_of_a_stuck_order_is_judged(self) -> None:
        events = topic(slow=[*COURSES["slow"][:3], "order.stuck", *COURSES["slow"][3:]])
        self.assertEqual(0, broken(events))
        for wrong in ("slow.order_stuck", "slow.2", "slow.5"):
            with self.subTest(wrong):
                doctored = [each._replace(value=each.value.replace("slow.4", wrong)) for each in events]
                self.assertEqual(1, broken(doctored))

    def test_doctored_topics_are_caught(self) -> None:
        first, second, *rest = honest = topic()
        doctored = {
            "an order without events": topic(good=[]),
            "a gap": [first, *rest],
            "a lost last event": honest[:-1],
            "swapped": [second, first, *rest],
            "another partition": [first._replace(partition=1), second, *rest],
            "a changed repeat": [*honest, first._replace(value=first.value + " ")],
            "no such order": topic(ghost=["order.placed"]),
            "another ending": topic(bad=COURSES["good"]),
            "captured twice": topic(good=[*COURSES["good"], "payment.captured"]),
            "an untold replay": topic(slow=COURSES["good"]),
            "another total": [first._replace(value=first.value.replace('"total": 5', '"total": 6')), second, *rest],
            "a token": [first, second._replace(value=second.value.replace("USD", "tok_1")), *rest],
        }
        for name, events in doctored.items():
            with self.subTest(name):
                self.assertEqual(1, broken(events))
