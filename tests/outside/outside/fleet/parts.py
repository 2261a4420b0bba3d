"""Judges each shard's record where it lies, and adds up the verdicts."""

import gc
import gzip
import json
import multiprocessing
import os
from collections import Counter
from functools import partial
from itertools import chain
from pathlib import Path

from ..judge.evidence import Evidence
from ..judge.verdicts import Verdicts, percentile
from ..record import FORMAT, Call, Fact, Glance, Letter, Probe, Record, Setup, read_facts, read_ledgers
from ..report import Outcome, examine_and_count, outcome_of, print_table
from .fault_log import read_fault_log

STEP_S = 5


def common_facts(conducted: Path, fault_log: Path) -> list[Fact]:
    facts = list(read_facts(conducted))
    glances = [fact for fact in facts if isinstance(fact, Glance)]
    return [fact for fact in facts if not isinstance(fact, Glance)] + read_fault_log(fault_log, glances)


def facts_for_shard(common: list[Fact], shard: int) -> list[Fact]:
    """The conductor's clock is not the recorder's, so each of its requests is taken to have lasted longer."""
    setup = next(fact for fact in common if isinstance(fact, Setup))
    facts = []
    for fact in common:
        if not isinstance(fact, Call | Letter | Probe):
            facts.append(fact)
        elif not isinstance(fact, Probe) and (not fact.customer or setup.shard_of(fact.customer) == shard):
            facts.append(fact._replace(start=fact.start - setup.clock_error_s, end=fact.end + setup.clock_error_s))
    return facts


def examine_shard(record: Record) -> Verdicts:
    evidence = Evidence(record)
    verdicts = examine_and_count(evidence)
    verdicts.tallies["shards"][record.shard] += 1
    for call in evidence.calls["place"]:
        step = int(call.start // STEP_S) * STEP_S
        verdicts.tallies["answers"][step, "new" if call.views and not call.replayed else call.code or call.status] += 1
        verdicts.tallies[f"accept ms at {step}"][int(1000 * (call.end - call.start))] += 1
    return verdicts


def _examine_folder(common: list[Fact], folder: Path) -> Verdicts:
    gc.disable()  # nothing here is garbage until the process ends
    shard = int(folder.name.removeprefix("shard-"))
    facts = chain(read_facts(folder), facts_for_shard(common, shard))
    return examine_shard(Record.of(facts, read_ledgers(folder), shard))


def judge_part(folder: Path, common: list[Fact], out: Path) -> Verdicts:
    verdicts = Verdicts()
    with multiprocessing.Pool(len(os.sched_getaffinity(0)), maxtasksperchild=1) as pool:
        for each in pool.imap_unordered(partial(_examine_folder, common), sorted(folder.glob("shard-*"))):
            verdicts.add(each)
    save(verdicts, out)
    return verdicts


def save(verdicts: Verdicts, path: Path) -> None:
    tallies = {name: list(tally.items()) for name, tally in verdicts.tallies.items()}
    text = json.dumps([FORMAT, verdicts.checked, verdicts.broken, verdicts.stories, tallies])
    path.write_bytes(gzip.compress(text.encode(), compresslevel=4))


def load(path: Path) -> Verdicts:
    version, checked, broken, stories, tallies = json.loads(gzip.decompress(path.read_bytes()))
    if version != FORMAT:
        raise ValueError(f"{path} has format {version}, not {FORMAT}")
    for name, pairs in tallies.items():
        tallies[name] = Counter({tuple(key) if isinstance(key, list) else key: count for key, count in pairs})
    return Verdicts(Counter(checked), Counter(broken), stories, tallies)


def add_up(folder: Path, common: list[Fact], parts: list[Verdicts]) -> Outcome:
    record, verdicts = Record.of(common), Verdicts()
    for part in parts:
        verdicts.add(part)
    for probe in record.probes:
        verdicts.expect(*probe)
    shards = verdicts.tallies["shards"]
    odd = [shard for shard in range(len(record.setup.shard_ends)) if shards[shard] != 1]
    verdicts.expect("C1", not odd, "shards that were not judged exactly once", odd)
    verdicts.expect("C1", record.stock, "the conductor did not finish")
    return outcome_of(folder, record, verdicts)


def print_timeline(verdicts: Verdicts) -> None:
    answers = verdicts.tallies["answers"]
    steps = sorted({step for step, _ in answers})
    kinds = {"New orders": "new", "Refused": "backlog_full", "Overloaded": "overloaded", "Unavailable": "unavailable"}
    kinds["No answer"] = 0
    rows = [
        [step - steps[0], *(answers[step, kind] // STEP_S for kind in kinds.values())]
        + [percentile(verdicts.tallies[f"accept ms at {step}"], share) for share in (0.5, 0.99)]
        for step in steps
    ]
    print_table([f"Seconds after {steps[0]}", *(f"{name}/s" for name in kinds), "Median (ms)", "p99 (ms)"], rows)
