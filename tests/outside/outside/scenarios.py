"""The scripts of faults. The seed picks their order, their victims and their moments."""

import asyncio
import signal
import time
from collections.abc import Awaitable, Callable
from functools import partial

from .backups import play_backups
from .cluster import Cluster
from .holds import play_holds
from .judge.verdicts import MARKET_PROMISES, UNTIMED_PROMISES
from .machines import play_machines, play_market_backups, play_market_copies
from .mistakes import make_mistakes
from .moves import REPAIR_AFTER_S
from .providers import FAULTS
from .record import Fault, Probe
from .restores import BUDGET_S, play_restores
from .settling import survey_letters
from .shoppers import JINXED_TOKEN
from .trial import CAPACITY, CAPACITY_LIMITS, RATE, Scenario, Trial
from .twins import play_twins
from .waits import play_waits


async def _shuffled(trial: Trial, *faults: Callable[[], Awaitable[None]]) -> None:
    for fault in trial.dice.sample(faults, len(faults)):
        await fault()


async def _be_unreliable(trial: Trial) -> None:
    await trial.providers.be_unreliable(share=0.005, reset_share=0.0005)


async def _crashes(trial: Trial) -> None:
    nodes = trial.nodes
    await trial.providers.put("settings", {"key_lifetime_s": 1})
    stops = nodes.kill, nodes.kill, nodes.terminate, nodes.kill_all, nodes.freeze, nodes.freeze_past_call_timeout
    await _shuffled(trial, *stops, nodes.wipe, nodes.roll_back, nodes.flip_in_log)
    await nodes.flip_in_rows()


async def _smoke(trial: Trial) -> None:
    nodes = trial.nodes
    await _be_unreliable(trial)
    await _shuffled(trial, nodes.kill, nodes.wipe, nodes.kill_all)


async def _rush(trial: Trial) -> None:
    """A crowd orders as fast as this client can record, while all nodes are killed, and all are starved."""
    nodes = trial.nodes
    faults = asyncio.create_task(_shuffled(trial, nodes.kill_all, nodes.starve_all))
    await trial.shoppers.rush(until=faults)
    await faults


async def _partitions(trial: Trial) -> None:
    nodes = trial.nodes
    await trial.providers.put("settings", {"key_lifetime_s": 1})
    cuts = nodes.isolate, nodes.isolate, nodes.mute, nodes.deafen, nodes.cut_one_link
    await _shuffled(trial, *cuts, nodes.wipe_a_witness, nodes.roll_back_a_witness)


async def _everything(trial: Trial) -> None:
    nodes = trial.nodes
    await _be_unreliable(trial)
    stops = nodes.kill, nodes.terminate, nodes.kill_all, nodes.freeze_past_call_timeout, nodes.isolate
    await _shuffled(trial, *stops, nodes.wipe, nodes.roll_back, nodes.flip_in_log)
    await trial.moves.drain_with(nodes.isolate)
    await nodes.flip_in_rows()


async def _elastic(trial: Trial) -> None:
    """From three nodes to six, through faults in mid-move, and back to three of which none is a founder."""
    nodes, moves = trial.nodes, trial.moves
    await trial.providers.put("settings", {"key_lifetime_s": 1})
    await moves.refuse_the_unsafe()
    await nodes.rolling_restart()
    await moves.grow(3)
    await moves.change_of_mind()
    await moves.drain_outlasts(nodes.wipe)
    mishaps = trial.dice.sample((nodes.kill, nodes.kill_all, nodes.freeze, nodes.wipe), 4)
    for move, mishap in zip((moves.drain_with, moves.join_with) * 2, mishaps, strict=True):
        await move(mishap)
    await moves.shrink(sorted(trial.cluster.members)[:3])
    await nodes.kill_all()


async def _zones(trial: Trial) -> None:
    moves = trial.moves
    await _be_unreliable(trial)
    await moves.await_rest()
    await _shuffled(trial, moves.lose_a_zone, moves.lose_the_directory, moves.destroy, moves.destroy_and_crash)


async def _archive(trial: Trial) -> None:
    """Shoppers look, page and send again while their orders leave the nodes, and the audit reads the archive."""
    nodes, archive = trial.nodes, trial.cluster.archive

    async def unmount() -> None:
        async with trial.recorder.period("archive away"):
            away = archive.rename(archive.with_name("archive-away"))
            archive.mkdir()
            await asyncio.sleep(6)
            away.rename(archive)  # fails unless the empty mount point was left empty

    await _be_unreliable(trial)
    await _shuffled(trial, nodes.kill, nodes.kill_all, nodes.freeze, nodes.wipe, nodes.roll_back, unmount)
    if not any(archive.glob("*/orders/*/*/*.zst")):
        raise RuntimeError("no order was archived")


async def _feed(trial: Trial) -> None:
    """The broker dies and freezes, and nodes fail both while it takes events and while they wait for it."""
    nodes, broker = trial.nodes, trial.broker

    async def kill_the_broker() -> None:
        await broker.kill()
        await _shuffled(trial, nodes.wipe, nodes.kill_all)
        broker.start()

    async def freeze_the_broker() -> None:
        broker.send_signal(signal.SIGSTOP)
        await nodes.kill()
        broker.send_signal(signal.SIGCONT)

    await _be_unreliable(trial)
    await _shuffled(trial, kill_the_broker, freeze_the_broker, nodes.freeze, nodes.roll_back, nodes.kill_all)


async def _split(trial: Trial) -> None:
    nodes = trial.nodes
    await _be_unreliable(trial)
    await _shuffled(trial, nodes.kill, nodes.kill_all, nodes.freeze, nodes.wipe, nodes.starve)


async def _split_the_services(cluster: Cluster) -> None:
    """Every step of an order is then on other nodes than the step before."""
    await cluster.found_again(lambda _: ["--service-nodes=intake=0+1+2,payment=3+4+5,stock=0+1+2,shipping=3+4+5"])


async def _resharding(trial: Trial) -> None:
    """Six shards become 24, while their orders are archived and their events go to the feed."""
    nodes = trial.nodes
    await _be_unreliable(trial)
    await trial.moves.split_as_planned(4)
    mishaps = nodes.kill, nodes.kill, nodes.kill_all, nodes.freeze, nodes.isolate, nodes.wipe, nodes.roll_back
    for mishap in trial.dice.sample(mishaps, len(mishaps)):
        await trial.moves.split_with(mishap)


async def _providers(trial: Trial) -> None:
    """Each fault in turn, on a third of all calls and on every call of one step, with nodes killed meanwhile."""

    async def play_faults() -> None:
        for fault in trial.dice.sample(FAULTS, len(FAULTS)):
            step = trial.dice.choice(("authorize", "reserve", "book"))
            owner = trial.providers.payment if step == "authorize" else trial.providers.warehouse
            some = {"fault": fault, "share": 0.02 if fault == "reset" else 0.3}
            async with trial.recorder.period(f"{fault} on {step}"):
                await trial.providers.put("faults", [some])
                await owner.put("faults", [{"fault": fault, "operation": step}, some])
                await asyncio.sleep(7)
            await trial.providers.put("faults", [])
            await asyncio.sleep(3)

    async def kill_nodes() -> None:
        for fault in (trial.nodes.kill, trial.nodes.freeze, trial.nodes.kill_all):
            await asyncio.sleep(trial.dice.uniform(8, 16))
            await fault()

    await trial.providers.put("settings", {"key_lifetime_s": 1})
    await asyncio.gather(play_faults(), kill_nodes())


async def _outage(trial: Trial) -> None:
    """Payment is down until the backlog is full and half of it is stuck. It returns weak, and all is replayed."""
    payment = trial.providers.payment
    await payment.put("settings", CAPACITY_LIMITS)
    await payment.put("faults", [{"fault": "refuse"}])
    async with trial.recorder.period("payment down"):
        await asyncio.sleep(35)
    await payment.put("faults", [])
    await asyncio.gather(asyncio.sleep(10), survey_letters(trial.client))
    await trial.client.replay_all()
    await asyncio.sleep(1)
    served = await payment.served_per_second(over_s=4)
    # New orders take two calls each, and the drain may leave a tenth of the rest idle.
    busy = CAPACITY - served < 0.1 * (CAPACITY - 2 * RATE)
    trial.recorder.add(Probe("P21", busy, f"the drain used {served:.0f} of {CAPACITY} calls a second"))
    await asyncio.sleep(5)
    async with trial.recorder.period("recovered"):
        await asyncio.sleep(5)
    collapses = (await payment.get("stats"))["collapses"]
    trial.recorder.add(Probe("P21", not collapses, f"payment collapsed {collapses} times"))


async def _lending(trial: Trial) -> None:
    """Nodes fail while shards borrow for their busy customers. A second outage must then find the limit as it was."""
    payment, nodes = trial.providers.payment, trial.nodes
    await payment.put("faults", [{"fault": "refuse"}])
    await asyncio.sleep(2)
    await _shuffled(trial, nodes.kill_all, nodes.roll_back, nodes.wipe)
    await payment.put("faults", [])
    await asyncio.sleep(20)
    await payment.put("faults", [{"fault": "refuse"}])
    async with trial.recorder.period("payment down"):
        await asyncio.sleep(30)
    await payment.put("faults", [])


async def _poison(trial: Trial) -> None:
    """One customer's orders throw and one kind of card hangs. Then `down` and `up` bring the fix, under load."""
    await trial.providers.payment.put("faults", [{"fault": "hang", "match": JINXED_TOKEN}])
    async with trial.recorder.period("poison"):
        await asyncio.sleep(30)
    await make_mistakes(trial.cluster, trial.recorder)
    await asyncio.sleep(5)
    start = time.time()
    await trial.cluster.down()
    await trial.cluster.up()
    await asyncio.sleep(3)
    trial.recorder.add(Fault("down and up", start, time.time(), on_nodes=True, leaves_majority=False))


CUT_BYTES = 32 * 1024  # a cut every few seconds, and a gathering every two minutes
_market = partial(Scenario, market=True, shards=6, balances=False, rate=60, linger_s=5, limit_s=720)

# The lanes run side by side, and each lane's scenarios in turn.
LANES = (
    (
        Scenario("crashes", _crashes),
        Scenario("providers", _providers, budget_s=5),
        Scenario("outage", _outage, meddling=False, backlog_limit=6000, budget_s=25, skew=0.5, linger_s=35),
        Scenario("feed", _feed, budget_s=8, feed=True),
        Scenario("lending", _lending, meddling=False, backlog_limit=6000),
        Scenario("backup", play_backups, shards=6, backup=True),
    ),
    (
        Scenario("partitions", _partitions, prepare=Cluster.route_through_proxy),
        Scenario("archive", _archive, archive_after_s=4, budget_s=8),
        Scenario("poison", _poison, budget_s=12, key_window_s=30, poison_customer="c3", linger_s=8),
        Scenario(
            "five-nodes", _everything, nodes=5, prepare=Cluster.route_through_proxy, budget_s=8, backlog_limit=5000
        ),
        Scenario(
            "resharding",
            _resharding,
            shards=6,
            prepare=Cluster.route_through_proxy,
            archive_after_s=4,
            feed=True,
            budget_s=8,
        ),
    ),
    (
        Scenario("elastic", _elastic, repair_after_s=REPAIR_AFTER_S),
        Scenario(
            "zones", _zones, nodes=6, prepare=Cluster.divide_into_zones, repair_after_s=REPAIR_AFTER_S, budget_s=8
        ),
        Scenario("split", _split, nodes=6, prepare=_split_the_services, budget_s=8),
        Scenario("rollback", partial(play_restores, marked=False), meddling=False, budget_s=BUDGET_S),
    ),
    (
        Scenario("twins", partial(play_twins, copied=True), nodes=4),
        Scenario("replaced", partial(play_twins, copied=False), nodes=4),
        Scenario("restore", partial(play_restores, marked=True), meddling=False, budget_s=BUDGET_S),
        Scenario("holds", play_holds, meddling=False, balances=False),
        Scenario("smoke", _smoke, rate=50, linger_s=5, promises=UNTIMED_PROMISES),
        Scenario(
            "waits",
            play_waits,
            shards=6,
            archive_after_s=4,
            meddling=False,
            balances=False,
            budget_s=BUDGET_S,
            rate=100,
            linger_s=5,
            promises=(*UNTIMED_PROMISES, "P13", "D16", "D17", "D23", "D24", "D25", "D26"),
        ),
    ),
    (
        Scenario("rush", _rush, shards=6, rate=50, linger_s=5, promises=(*UNTIMED_PROMISES, "D1", "D29", "D33")),
        _market(
            "machines",
            play_machines,
            nodes=8,
            machines=4,
            cut_bytes=CUT_BYTES,
            archive_after_s=30,
            meddling=False,  # a bulk replay would explain every second hold
            shards=8,
            prepare=Cluster.route_through_proxy,
            budget_s=8,
            promises=(*MARKET_PROMISES, "D8", "D32"),
        ),
        _market(
            "market-copies",
            play_market_copies,
            archive_after_s=8,
            meddling=False,
            budget_s=BUDGET_S,
            promises=(*MARKET_PROMISES, "D17"),
        ),
        _market(
            "market-backups",
            play_market_backups,
            nodes=4,
            cut_bytes=CUT_BYTES,
            backup=True,
            budget_s=8,
            promises=(*MARKET_PROMISES, "D17"),
        ),
    ),
)
