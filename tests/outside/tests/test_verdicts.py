"""A scenario that judges only some promises."""

import unittest

from outside.judge.verdicts import Verdicts


class RestrictedVerdicts(unittest.TestCase):
    def test_a_listed_promise_stays_broken_and_another_is_forgotten(self) -> None:
        verdicts = Verdicts()
        verdicts.expect("P3", False, "capture twice")
        verdicts.expect("D10", False, "a shard kept orders waiting")
        verdicts.restrict_to(("P3",))
        self.assertEqual(list(verdicts.broken), ["P3"])
        self.assertEqual(list(verdicts.stories), ["P3"])

    def test_a_listed_promise_without_evidence_is_broken(self) -> None:
        verdicts = Verdicts()
        verdicts.expect("P3", True, "capture twice")
        verdicts.restrict_to(("P1", "P3"))
        self.assertEqual(list(verdicts.broken), ["P1"])
