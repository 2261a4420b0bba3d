"""The judge's view of orders that wait."""

import unittest

from outside.record import Record

from .story import call, honest_record, read
from .test_judge import judge


def waiting_record(timeout: str, then: str) -> Record:
    record = honest_record()
    record.intents[0].body["waits"] = [{"name": "review", "before": "stock", "timeout": timeout, "then": then}]
    return record


def passed(record: Record, at: float, status: int = 202) -> Record:
    record.calls.append(call("pass", at, status=status, code="wait_closed" if status == 409 else None, order="good"))
    return record


def stories(record: Record) -> str:
    return "\n".join(judge(record).stories["D23"])


class WaitsTest(unittest.TestCase):
    def test_a_pass_or_a_timeout_lets_an_order_go_on(self) -> None:
        for record in (passed(waiting_record("60s", "cancel"), at=1), waiting_record("0s", "pass")):
            self.assertEqual("", stories(record))

    def test_nothing_else_does(self) -> None:
        for record in (
            waiting_record("60s", "pass"),
            waiting_record("0s", "cancel"),
            passed(waiting_record("60s", "cancel"), at=50),
            passed(waiting_record("60s", "cancel"), at=1, status=409),
        ):
            self.assertIn("went on", stories(record))

    def test_a_timeout_cancels_only_when_it_is_due_and_nobody_has_passed(self) -> None:
        for record, story in (
            (waiting_record("60s", "cancel"), "timed out early"),
            (waiting_record("1s", "pass"), "against its terms"),
            (passed(waiting_record("1s", "cancel"), at=1), "although its pass"),
        ):
            record.calls.append(read(30, "good", status="cancelled", reason="wait_timed_out"))
            self.assertIn(story, stories(record))
