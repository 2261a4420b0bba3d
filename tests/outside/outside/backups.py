"""Every disk is lost under load, and the cluster is restored from its continuous backup."""

import asyncio
import math
import re
import time

from .judge.limits import BACKUP_LAG_S, READY_LIMIT_S
from .record import Restore
from .restores import CLOSED_S, recover, send_again
from .trial import Trial

SHOPPING_S = 8  # between one step and the next
ALL_HAVE_BASES = re.compile(rb"^larkspur_backup_groups_without_base\S* 0(\.0)?$", re.MULTILINE)


async def play_backups(trial: Trial, open_early: bool = False) -> None:
    """Restores the latest state, then one from before a split, and last that of a cluster with `--backup-wait`."""
    await trial.providers.put("settings", {"key_lifetime_s": 1})
    for mishap in (trial.nodes.kill, trial.nodes.wipe):
        await trial.moves.split_with(mishap)
    await _await_bases(trial)
    await _lose_every_disk(trial, open_early=open_early)

    before = math.floor(time.time())
    await asyncio.sleep(1)
    await trial.moves.split(2)
    await _lose_every_disk(trial, before=before)

    await trial.cluster.change_setting("backup-wait=true")
    await trial.moves.split_with(trial.nodes.kill)
    await _lose_every_disk(trial, waited=True, open_early=open_early)


async def _lose_every_disk(
    trial: Trial, before: int | None = None, waited: bool = False, open_early: bool = False
) -> None:
    cluster = trial.cluster
    async with trial.nodes.fault("all nodes restored from the backup", victims=(), leaves_majority=False):
        saved_until = (before or time.time()) - BACKUP_LAG_S
        await cluster.stop(cluster.members)
        restored_at, accepted = time.time(), list(trial.shoppers.accepted)
        await cluster.restore_from_backup(before, open_early)
        await cluster.up()
        await asyncio.sleep(CLOSED_S)
        trial.recorder.add(Restore(saved_until, restored_at, time.time(), "backup-wait" if waited else "backup"))
        await recover(trial)
    await send_again(trial, accepted)
    await _await_bases(trial)


async def _await_bases(trial: Trial) -> None:
    deadline = time.monotonic() + READY_LIMIT_S
    for node in trial.cluster.nodes:
        while not ALL_HAVE_BASES.search((await node.send("GET", "/metrics")).body):
            if time.monotonic() > deadline:
                raise RuntimeError(f"the backup still lacks a base from {node.url}")
            await asyncio.sleep(0.5)
    await asyncio.sleep(SHOPPING_S)
