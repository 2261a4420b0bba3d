"""Holds a record against the promises. It touches no process, socket or clock."""

from . import answers, effects, service
from .evidence import Evidence
from .verdicts import Verdicts

CHECKS = (*answers.CHECKS, *effects.CHECKS, *service.CHECKS)


def judge(evidence: Evidence) -> Verdicts:
    verdicts = Verdicts()
    for check in CHECKS:
        check(evidence, verdicts)
    for probe in evidence.record.probes:
        verdicts.expect(probe.promise, probe.held, probe.story)
    return verdicts
