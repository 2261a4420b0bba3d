"""Turns the log of whoever played the node faults into what the judge needs: whom each reached, and when it was over.

The log is JSON: {"version": 1, "faults": [{"name": "SIGKILL", "nodes": [URL], "start": 1.8e9, "end": 1.8e9}]}.
`start` is at or before the fault, and `end` at or after the moment when its nodes were started, woken or reconnected.
Nodes that were started to join have "joins": true. A name that begins with "cut off" means: from other nodes only.
"""

import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from .. import placement
from ..judge.limits import MOVE_LIMIT_S, READY_LIMIT_S
from ..record import Fault, Glance, Probe

PLANNING_S = 6  # the directory waits 3 s before it plans


def read_fault_log(path: Path, glances: list[Glance]) -> list[Fault | Probe]:
    log = json.loads(path.read_text())
    if log.get("version") != 1:
        raise ValueError(f"{path} is not a fault log of version 1")
    return list(interpret(log["faults"], sorted(glances)))


def interpret(played: list[dict[str, Any]], glances: list[Glance]) -> Iterator[Fault | Probe]:
    """A fault lasts until its nodes are ready again, or until a later one strikes them too."""
    faults = []
    for entry in (entry for entry in played if not entry.get("joins")):
        victims = [glances[-1].urls.index(url) for url in entry["nodes"]]
        ready = (glance.at for glance in glances if glance.at > entry["end"] and not set(victims) & set(glance.unready))
        ready_at = next(ready, glances[-1].at + READY_LIMIT_S)
        again = [o["start"] for o in played if o["start"] > entry["start"] and set(o["nodes"]) & set(entry["nodes"])]
        end = min([ready_at + 1, *again])
        faults.append(Fault(entry["name"], entry["start"], end, True, victims=victims))
        if ready_at < end or end > entry["end"] + READY_LIMIT_S:
            took_s = ready_at - entry["end"]
            yield Probe("D1", took_s < READY_LIMIT_S, f"after '{entry['name']}', {victims} took {took_s:.0f} s or more")
    for fault in faults:
        yield _with_reach(fault, faults, glances)
    for entry in played:
        if entry.get("joins"):
            yield from _join(entry, faults, glances)


def _with_reach(fault: Fault, faults: list[Fault], glances: list[Glance]) -> Fault:
    overlapping = (other for other in faults if other.start < fault.end and fault.start < other.end)
    others = {node for other in overlapping for node in other.victims} - set(fault.victims)
    before = [glance for glance in glances if glance.at < fault.start][-1]
    struck = [shard for shard, nodes in enumerate(before.shards) if set(nodes) & set(fault.victims)]
    spared = [] if before.moving else placement.spared(before.shards, fault.victims)
    return fault._replace(
        leaves_majority=all(placement.keeps_majority(before.shards[s], {*fault.victims, *others}) for s in struck),
        spared=[shard for shard in spared if not others & set(before.shards[shard])],
        struck=struck,
        other_victims=sorted(others),
    )


def _join(entry: dict[str, Any], faults: list[Fault], glances: list[Glance]) -> Iterator[Fault | Probe]:
    """It lasts from when the map first has a new node until nothing moves, less any time in which a node fails."""
    joined = [glance for glance in glances if set(entry["nodes"]) & set(glance.urls)]
    if not joined or not set(entry["nodes"]) <= set(joined[-1].urls):
        yield Probe("D8", False, f"not all of {entry['nodes']} joined")
        return
    start = joined[0].at - 2  # a glance learns of a node from the one before
    all_in = next(glance.at for glance in joined if set(entry["nodes"]) <= set(glance.urls))
    end = next((glance.at for glance in joined if glance.at > all_in + PLANNING_S and not glance.moving), joined[-1].at)
    yield Probe("D8", end - all_in < MOVE_LIMIT_S, f"replicas were still moving {end - all_in:.0f} s after the join")
    for fault in sorted(faults, key=lambda fault: fault.start):
        if fault.start <= start:
            start = max(start, fault.end)
        else:
            end = min(end, fault.start)
    if start < end:
        yield Fault(entry["name"], start, end, True, planned="move")
