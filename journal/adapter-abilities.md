# Adapters declare what they can do

## The problem

In release 0.5.0 the last guard was optional. `check-provider` printed `LACKS` and exited 0, and the library's `standingAtProvider` returned an empty list unless a backend overrode it.
So an adapter could pass every check, and still make a second hold after a restore of its database. The [dispatch](dispatch.md) would have been a second optional rule with money behind it.

## The options

| Option | What became of it |
|---|---|
| A version number for the whole contract | Payment and the warehouse need different things, and later abilities, such as batches, are optional |
| Abilities in each health check's answer | Those fail while the provider is down, and are optional too |
| **One route with an id and an open list of names** | **Chosen.** One table in `Abilities` says which names each cluster version requires |
| A predecessor's id on that route | Built, and removed. An operator had to name it, while recovery can leave a mark among the successor's fences by itself |

The raise asks every region afresh, and is refused if one is silent. A node asks before its first call and every 30 s, and keeps the last answer through failures, so an outage changes nothing.
While an adapter lacks something, each call or health check is replaced by the question. Calls therefore resume with the first try after an upgrade, and an outage costs no more requests than before.
Look-ups and fences still pass. Undos and captures wait too, since one rule is easier to trust than a list of harmless calls.

A declaration is only the adapter's word. `check-provider` now fails whatever it can see to be missing, and ten more planted flaws show that it does.

## Memos

Five classes hid data in idempotency keys, which have 255 characters. A shipment takes several notes for that reason alone. Each further kind of change would have needed another spelling, or another change of every adapter.
A memo is opaque, and comes back wherever a call's `reason` does.

Its limit is 3,072 bytes, which is 4,096 characters of base64url. That holds a small quantity for each of an order's 1,000 lines. A look-up's limit of 64 KiB on verdicts leaves memos out, since a hundred of the largest would pass it.
No erasure reaches an adapter's memos, so they must hold no personal data.

## What it costs an order

Nothing on the nodes but one comparison for each call. An order with no memo logs no byte more. The library asks the provider once more before each hold, reservation, booking and dispatch, which a backend could skip before.

## What is left

An adapter whose provider can't list an order's effects can't find a call that its restored database has lost, if that call's answer was lost too. Both sides are then exactly as if it had never arrived. `BeyondARestoreTest` shows the second hold.
