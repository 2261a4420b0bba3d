"""Orders wait through faults, a split, an outage and a restore, and some for longer than their holds last."""

import asyncio
from urllib.parse import quote

from .record import Probe
from .restores import restore
from .trial import Trial

HOLD_LIFETIME_S = 70  # no hold is renewed before it is a minute old
OUTAGE_S = 8

Listed = tuple[str, str, str, str]  # a customer, an order, and the name and the end of its wait


async def _listed(trial: Trial) -> set[Listed] | None:
    """None unless every shard has answered."""
    listed, cursor = set(), ""
    while cursor is not None:
        page = await trial.client.ask(f"/v1/waits?cursor={cursor}")
        if not page or page["unanswered_shards"]:
            return None
        listed |= {(each["customer"], each["order"], each["name"], each["until"]) for each in page["waits"]}
        cursor = page["next_cursor"]
    return listed


async def _the_list_has_each_open_wait(trial: Trial, before: set[Listed] | None) -> None:
    if before is None or (listed := await _listed(trial)) is None:
        return
    for customer, order, name, until in before - listed:
        view = await trial.client.ask(f"/v1/customers/{quote(customer, safe='')}/orders/{order}")
        shown = [(wait["name"], wait["until"]) for wait in view["waits"] if wait["state"] == "open"] if view else []
        trial.recorder.add(Probe("D26", (name, until) not in shown, f"the list of waits lacked {name} of {order}"))


async def play_waits(trial: Trial) -> None:
    """Long waits begin up to the restore, so renewals fall before the copy, in the lost time, and after it."""
    nodes, providers = trial.nodes, trial.providers
    await providers.put("settings", {"hold_lifetime_s": HOLD_LIFETIME_S})
    trial.shoppers.with_waits, trial.shoppers.long_wait_s = True, HOLD_LIFETIME_S + 10
    await providers.be_unreliable(share=0.005, reset_share=0.0005)
    for fault in trial.dice.sample((nodes.kill, nodes.wipe, nodes.kill_all, nodes.freeze), 4):
        await fault()
    await trial.moves.split_with(nodes.kill)
    before = await _listed(trial)
    await trial.dice.choice((providers.payment, providers.warehouse)).put("faults", [{"fault": "refuse"}])
    await asyncio.sleep(OUTAGE_S)
    await _the_list_has_each_open_wait(trial, before)
    await providers.put("faults", [])
    await asyncio.sleep(OUTAGE_S)
    trial.shoppers.long_wait_s = 0
    # An order that comes back without its card must be replayed before its hold ends.
    await providers.put("settings", {"hold_lifetime_s": 0})
    await restore(trial, providers_down_s=0, marked=True)
    await asyncio.sleep(HOLD_LIFETIME_S / 2)
