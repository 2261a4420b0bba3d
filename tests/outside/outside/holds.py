"""Holds last for seconds, and expire while the warehouse is down."""

import asyncio

from .record import Probe
from .trial import Trial

HOLD_LIFETIME_S = 8
OUTAGE_S = 13  # outlasts the holds of its first seconds, and leaves others with any time up to a whole life
DRAIN_S = 15  # for the gate to open, and the waiting orders to move on or be parked


async def play_holds(trial: Trial) -> None:
    """Orders wait at stock in the first outage. In the second they wait at shipping, with their goods reserved."""
    client, warehouse = trial.client, trial.providers.warehouse
    await trial.providers.put("settings", {"key_lifetime_s": 1, "hold_lifetime_s": HOLD_LIFETIME_S})
    async with trial.recorder.period("short holds"):
        await asyncio.sleep(12)
    await asyncio.sleep(3)
    for rule in ({"fault": "refuse"}, {"fault": "refuse", "operation": "book"}):
        await warehouse.put("faults", [rule])
        await asyncio.sleep(OUTAGE_S)
        await warehouse.put("faults", [])
        await asyncio.sleep(DRAIN_S)
        letters = await client.list_letters()
        reasons = {letter.reason for letter in letters}
        trial.recorder.add(Probe("D16", reasons == {"hold_expired"}, f"after {rule}, letters say {reasons}"))
        for letter in trial.dice.sample(letters, min(200, len(letters))):
            await client.read(letter.customer, letter.order)
            await client.act(trial.dice.choice(("replay", "replay", "cancel")), letter.customer, letter.order)
        await client.replay_all()
        await asyncio.sleep(10)
    await _outlast_the_holds_of_booked_orders(trial)


async def _outlast_the_holds_of_booked_orders(trial: Trial) -> None:
    """No capture gets through until the holds have ended. The judge then wants each order charged before it ships."""
    payment = trial.providers.payment
    await payment.put("faults", [{"fault": "refuse", "operation": "capture"}])
    await asyncio.sleep(OUTAGE_S)
    await payment.put("faults", [])
    await asyncio.sleep(DRAIN_S)
    await trial.client.replay_all()
    await asyncio.sleep(10)
