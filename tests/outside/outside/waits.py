"""Orders wait through faults, a split, an outage and a restore, and some for longer than their holds last."""

import asyncio

from .restores import restore
from .trial import Trial

HOLD_LIFETIME_S = 70  # no hold is renewed before it is a minute old
OUTAGE_S = 8


async def play_waits(trial: Trial) -> None:
    """Long waits begin up to the restore, so renewals fall before the copy, in the lost time, and after it."""
    nodes, providers = trial.nodes, trial.providers
    await providers.put("settings", {"hold_lifetime_s": HOLD_LIFETIME_S})
    trial.shoppers.with_waits, trial.shoppers.long_wait_s = True, HOLD_LIFETIME_S + 10
    await providers.be_unreliable(share=0.005, reset_share=0.0005)
    for fault in trial.dice.sample((nodes.kill, nodes.wipe, nodes.kill_all, nodes.freeze), 4):
        await fault()
    await trial.moves.split_with(nodes.kill)
    await trial.dice.choice((providers.payment, providers.warehouse)).put("faults", [{"fault": "refuse"}])
    await asyncio.sleep(OUTAGE_S)
    await providers.put("faults", [])
    await asyncio.sleep(OUTAGE_S)
    trial.shoppers.long_wait_s = 0
    # An order that comes back without its card must be replayed before its hold ends.
    await providers.put("settings", {"hold_lifetime_s": 0})
    await restore(trial, providers_down_s=0, marked=True)
    await asyncio.sleep(HOLD_LIFETIME_S / 2)
