"""A log of overlapping faults is read rightly, and verdicts that are reached in parts add up."""

import tempfile
import unittest
from pathlib import Path

from outside.fleet import parts
from outside.fleet.fault_log import interpret
from outside.record import Fault, Glance, Probe, Record, Stock

from .story import entry, honest_record, read

URLS = [*"abcdefg"]
SHARDS = [[0, 1, 2], [1, 2, 0], [3, 4, 5], [4, 5, 3]]


def glances(unready: dict[int, range], joined_at: int = 999, moving: range = range(0)) -> list[Glance]:
    def at(second: int) -> Glance:
        away = [node for node, seconds in unready.items() if second in seconds]
        return Glance(second, URLS[: 6 + (second >= joined_at)], SHARDS, away, second in moving)

    return [*map(at, range(200))]


def played(nodes: str, start: float, end: float, **more: object) -> dict[str, object]:
    return {"name": nodes, "nodes": [*nodes], "start": start, "end": end, **more}


class FaultLogTest(unittest.TestCase):
    def read(self, log: list[dict[str, object]], seen: list[Glance]) -> tuple[list[Fault], list[str]]:
        facts = list(interpret(log, seen))
        broken = [fact.promise for fact in facts if isinstance(fact, Probe) and not fact.held]
        return [fact for fact in facts if isinstance(fact, Fault)], broken

    def test_a_fault_lasts_until_its_node_is_ready_and_spares_the_shards_that_it_did_not_lead(self) -> None:
        (fault,), broken = self.read([played("a", 10, 15)], glances({0: range(10, 30)}))
        self.assertEqual(Fault("a", 10, 31, True, True, [0], [1, 2, 3], None, [0, 1], []), fault)
        self.assertEqual([], broken)

    def test_faults_that_overlap_leave_each_other_their_shards(self) -> None:
        (first, second), _ = self.read([played("a", 10, 15), played("d", 12, 20)], glances({}))
        self.assertEqual(([0, 1], [1], [3]), (first.struck, first.spared, first.other_victims))
        self.assertEqual(([2, 3], [3], [0]), (second.struck, second.spared, second.other_victims))
        self.assertTrue(first.leaves_majority and second.leaves_majority)

    def test_two_nodes_of_a_shard_take_its_majority(self) -> None:
        faults, _ = self.read([played("a", 10, 15), played("b", 12, 20)], glances({}))
        self.assertEqual([False, False], [fault.leaves_majority for fault in faults])

    def test_a_fault_of_all_nodes_ends_the_one_before(self) -> None:
        (first, _), broken = self.read([played("a", 10, 15), played("abcdef", 20, 22)], glances({0: range(10, 50)}))
        self.assertEqual((20, True, []), (first.end, first.leaves_majority, broken))

    def test_a_node_that_returns_late_or_never_is_caught(self) -> None:
        for until in (80, 200):
            self.assertEqual(["D1"], self.read([played("a", 10, 15)], glances({0: range(10, until)}))[1])

    def test_a_join_lasts_while_replicas_move(self) -> None:
        log = [played("g", 10, 10, joins=True)]
        (fault,), broken = self.read(log, glances({}, joined_at=30, moving=range(33, 50)))
        self.assertEqual((28, 50, "move", []), (fault.start, fault.end, fault.planned, broken))
        self.assertEqual(["D8"], self.read(log, glances({}))[1])

    def test_a_join_that_never_ends_is_caught_also_if_a_fault_falls_into_it(self) -> None:
        log = [played("g", 10, 10, joins=True), played("a", 40, 45)]
        self.assertEqual(["D8"], self.read(log, glances({}, joined_at=30, moving=range(33, 200)))[1])


class PartsTest(unittest.TestCase):
    def broken(self, records: list[Record], shards: int = 2, sold: int = 4) -> set[str]:
        """Each shard has the story's record, so that only their sum matches the stock and the limit."""
        setup = records[0].setup._replace(shard_ends=[*range(shards)], backlog_limit=2)
        common = [setup, *records[0].faults, Stock("TEAPOT", 10, 10 - sold)]
        with tempfile.TemporaryDirectory() as name:
            files = [Path(name) / str(shard) for shard in range(len(records))]
            for shard, record in enumerate(records):
                record.setup, record.shard = setup, shard
                parts.save(parts.examine_shard(record), files[shard])
            return set(parts.add_up(Path(name), common, [*map(parts.load, files)]).verdicts.broken)

    def test_honest_parts_pass(self) -> None:
        self.assertEqual(set(), self.broken([honest_record(), honest_record()]))

    def test_stock_is_counted_over_all_parts(self) -> None:
        self.assertEqual({"P20"}, self.broken([honest_record(), honest_record()], sold=2))

    def test_calls_in_an_outage_are_counted_over_all_parts(self) -> None:
        records = [honest_record(), honest_record()]
        for record in records:
            record.ledger.append(entry("slow", "authorize", 20, executed=False, result="refused"))
        self.assertEqual({"P21"}, self.broken(records))

    def test_what_one_part_finds_is_kept(self) -> None:
        records = [honest_record(), honest_record()]
        records[1].calls.append(read(5, "good"))
        self.assertIn("P6", self.broken(records))

    def test_a_shard_that_nobody_judged_is_caught(self) -> None:
        self.assertEqual({"C1"}, self.broken([honest_record(), honest_record()], shards=3))
