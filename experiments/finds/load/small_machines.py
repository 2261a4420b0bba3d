#!/usr/bin/env python3
"""Runs bench/sick-node/run.py, with the same options, on nodes that lose a part of their cores, as small virtual machines do.

USUAL is that part, and WORST that of the first WORST_NODES nodes during the fault `withheld`. It needs the right to real-time scheduling.
"""
import multiprocessing
import os
import sys
import time
from contextlib import contextmanager
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "bench/sick-node"))
import run

USUAL, WORST = float(os.environ.get("USUAL", 0.4)), float(os.environ.get("WORST", 0.6))
WORST_NODES = int(os.environ.get("WORST_NODES", 1))
PERIOD_S = 0.003
shares = multiprocessing.RawArray("d", 3)


def withhold(node, core, parent):
    os.sched_setaffinity(0, {int(core)})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while os.getppid() == parent:
        until = time.monotonic() + shares[node] * PERIOD_S
        while time.monotonic() < until:
            pass
        time.sleep((1 - shares[node]) * PERIOD_S)


@contextmanager
def withheld(_):
    """Hosts take more of the nodes' cores."""
    shares[:WORST_NODES] = [WORST] * WORST_NODES
    yield
    shares[:] = [USUAL] * 3


def play(options, cluster, play_faults=run.play):
    for node, core in enumerate(options.node_cores[:3]):
        shares[node] = USUAL
        multiprocessing.get_context("fork").Process(target=withhold, args=(node, core, os.getpid()), daemon=True).start()
    play_faults(options, cluster)


run.FAULTS["withheld"] = withheld
run.play = play
run.main()
