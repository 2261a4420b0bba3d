"""Holds a record against the promises. It touches no process, socket or clock.

`examine` can take each shard's record alone. What needs the whole cluster it only tallies, for `conclude`.
"""

from ..record import Record
from . import answers, effects, feed, holds, outages, service
from .evidence import Evidence
from .verdicts import Verdicts

CHECKS = (*answers.CHECKS, *effects.CHECKS, *feed.CHECKS, *holds.CHECKS, *outages.CHECKS, *service.CHECKS)
CONCLUSIONS = (*effects.CONCLUSIONS, *outages.CONCLUSIONS, *service.CONCLUSIONS)


def examine(evidence: Evidence) -> Verdicts:
    verdicts = Verdicts()
    for check in CHECKS:
        check(evidence, verdicts)
    for probe in evidence.record.probes:
        verdicts.expect(*probe)
    return verdicts


def conclude(record: Record, verdicts: Verdicts) -> Verdicts:
    """Of the record it reads only the setup, the faults and the stock."""
    for conclusion in CONCLUSIONS:
        conclusion(record, verdicts)
    return verdicts
