"""The market's scripts. Whole machines fail, and clusters are restored, while every feature is in use."""

import asyncio
import contextlib
import shutil
from collections.abc import AsyncIterator
from functools import partial
from itertools import count

from .backups import play_backups
from .judge.evidence import group
from .judge.service import BESIDE_A_DEAD_MACHINE
from .restores import restore
from .trial import Trial
from .waits import HOLD_LIFETIME_S

AWAY_S = 8  # after which a silent node has its stand-ins
REOPENING_S = 25
OUTAGE_S = 10


class MachineFaults:
    """No shard has two replicas on a machine, so a machine's disks count as one."""

    def __init__(self, trial: Trial, machines: list[list[int]]) -> None:
        self._trial = trial
        self._cluster = trial.cluster
        self._machines = machines

    async def kill(self, moving: int | None = None) -> None:
        async with self._fault("a machine killed", moving) as nodes:
            await self._cluster.stop(nodes)
            await asyncio.sleep(AWAY_S)
            self._start(nodes)

    async def freeze(self, moving: int | None = None) -> None:
        async with self._fault("a machine frozen", moving) as nodes:
            await self._cluster.freeze(nodes)
            await asyncio.sleep(AWAY_S + 4)
            self._cluster.thaw(nodes)

    async def cut_off(self, moving: int | None = None) -> None:
        async with self._fault("a machine cut off", moving) as nodes:
            links = [(node, other) for node in nodes for other in self._cluster.members if other not in nodes]
            self._cluster.cut(links + [link[::-1] for link in links])
            await asyncio.sleep(AWAY_S)
            self._cluster.cut([], reset=self._trial.dice.random() < 0.5)

    async def wipe(self, moving: int | None = None) -> None:
        async with self._fault("a machine wiped", moving) as nodes:
            await self._cluster.stop(nodes)
            await self._empty(nodes)
            await asyncio.sleep(self._trial.dice.choice((0, AWAY_S)))
            self._start(nodes)

    async def starve(self) -> None:
        """It runs for a tenth of the time, in pauses too short for an election, and so must turn orders away."""
        async with self._fault("a machine starved of CPU", None) as nodes:
            for _ in range(60):
                await self._cluster.freeze(nodes)
                await asyncio.sleep(0.13)
                self._cluster.thaw(nodes)
                await asyncio.sleep(0.02)

    async def destroy(self) -> None:
        """Another machine then loses its disks too, so the rebuilt copies must be whole."""
        self._trial.dice.shuffle(self._machines)
        await self._trial.moves.destroy_for_good(self._machines.pop())
        await self.wipe()

    async def roll_back(self) -> None:
        """To folders from before the staff's key was removed."""
        async with self._fault("a machine rolled back", None) as nodes:
            copies = {node: self._cluster.folder / f"copy-{node}" for node in nodes}
            await self._cluster.freeze(nodes)
            await asyncio.gather(*(self._cluster.copy_folder(*each) for each in copies.items()))
            self._cluster.thaw(nodes)
            await self._cluster.await_ready()
            self._trial.shoppers.revoked = await self._trial.staff.rotate()
            await self._cluster.stop(nodes)
            await self._empty(nodes)
            for node, copy in copies.items():
                copy.rename(self._cluster.data_dir(node))
            self._start(nodes)

    async def restart_beside_a_dead_one(self) -> None:
        dead, restarted = self._trial.dice.sample(self._machines, 2)
        async with self._trial.nodes.fault("two machines killed", dead + restarted, leaves_majority=False):
            await self._cluster.stop(dead)
            await asyncio.sleep(AWAY_S + 4)
            await self._cluster.stop(restarted)
            self._start(restarted)
            async with self._trial.recorder.period(BESIDE_A_DEAD_MACHINE):
                await asyncio.sleep(REOPENING_S)
            self._start(dead)
        await self._trial.moves.await_rest()

    @contextlib.asynccontextmanager
    async def _fault(self, name: str, moving: int | None) -> AsyncIterator[list[int]]:
        """The next fault waits until this machine has its replicas back from their stand-ins."""
        nodes = self._trial.dice.choice([each for each in self._machines if moving in (None, *each)])
        async with self._trial.nodes.fault(name, nodes, moves_leaders=True, at_once=moving is not None):
            yield nodes
        await self._trial.moves.await_rest()

    def _start(self, nodes: list[int]) -> None:
        for node in nodes:
            self._cluster.start(node)

    async def _empty(self, nodes: list[int]) -> None:
        for node in nodes:
            await asyncio.to_thread(shutil.rmtree, self._cluster.data_dir(node))


async def play_machines(trial: Trial) -> None:
    nodes = (await trial.client.insist("/v1/nodes"))["nodes"]
    machines = [[node["id"] for node in each] for each in group(nodes, lambda node: node["machine"]).values()]
    faults = MachineFaults(trial, machines)
    await _be_unreliable(trial)
    await trial.providers.put("settings", {"hold_lifetime_s": HOLD_LIFETIME_S})
    trial.shoppers.long_wait_s = HOLD_LIFETIME_S + 10
    await faults.roll_back()
    in_a_split, *alone = trial.dice.sample((faults.kill, faults.freeze, faults.cut_off, faults.wipe), 4)
    rest = faults.restart_beside_a_dead_one, trial.nodes.kill_all, faults.starve
    plays = *alone, *rest, partial(trial.moves.split_with, in_a_split), partial(_suffer_an_outage, trial)
    for left, play in zip(count(len(plays), -1), trial.dice.sample(plays, len(plays))):
        if left == 1:
            trial.shoppers.long_wait_s = 0  # or the last ones would outlast the run
        await play()
    await faults.destroy()
    _expect_sealed_files(trial)


async def play_market_copies(trial: Trial) -> None:
    """All nodes are put back to a copy twice, the second time with the providers down at first."""
    await _be_unreliable(trial)
    trial.shoppers.revoked = await trial.staff.rotate()
    await trial.moves.split_with(trial.nodes.wipe)
    for providers_down_s in (0, 4):
        await restore(trial, providers_down_s, marked=True)


async def play_market_backups(trial: Trial) -> None:
    await _be_unreliable(trial)
    trial.shoppers.revoked = await trial.staff.rotate()
    await play_backups(trial, open_early=True)
    _expect_sealed_files(trial)


def _expect_sealed_files(trial: Trial) -> None:
    if not trial.cluster.has_sealed_files():
        raise RuntimeError("no order was sealed")


async def _be_unreliable(trial: Trial) -> None:
    """With no last guard at the adapters, a mistake of the nodes shows as a second effect."""
    await trial.providers.put("settings", {"guard": False})
    await trial.providers.be_unreliable(share=0.005, reset_share=0.0005)
    trial.receiver.fail(0.05)


async def _suffer_an_outage(trial: Trial) -> None:
    """A provider is down, and the receiver refuses some events, while a node is killed."""
    trial.receiver.fail(0.05, picky=True)
    await trial.dice.choice((trial.providers.payment, trial.providers.warehouse)).put("faults", [{"fault": "refuse"}])
    await asyncio.gather(asyncio.sleep(OUTAGE_S), trial.nodes.kill())
    await _be_unreliable(trial)
