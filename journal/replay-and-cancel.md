# Replays and cancellations in a choreography

## The problem

With no coordinator, four services hear of one order in different orders, an operator can replay or cancel at any moment,
and any event can be poison, the operator's own included. `stuck` must mean that nothing is moving: a cancellation that
overtakes a running authorization leaves a hold that nobody will release.

## Decisions

- **Dead letters are indexed in intake.** It already hears of everything that parks. Listing, grouping and bulk jobs then read
  one store a shard, and a job's cursor commits with the replays that it makes. The parked work stays with its service. The
  alternative, a list in each service, needs four reads a shard and a job that spans stores.
- **A cancellation always enters at shipping** and runs back down the chain. The first design sent it only to the parked step.
  But when intake itself has parked `ShipmentBooked` or an unreadable `StepParked`, it doesn't know that step. Going the whole
  way costs two hops, and money and goods are released only once no booking can appear.
- **The step is in a replay's event type**, not its payload. With one `OrderReplayed` for all three steps, a bug in handling it
  would park it three times, twice in steps that had nothing to replay.
- **An expired hold refuses the replay.** Authorizing again would mean keeping the payment token for as long as the order is
  stuck at the warehouse, and charging a card days after the customer last looked.

## What the seeded test found

`ChoreographyTest` runs the real rules on one order with random delivery, poison (8% of deliveries), abandoned calls, replays
and cancellations. Seeds 0 to 4,292 passed. Seed 4,293 did not:

1. Payment parked, and its `StepParked` was poison at intake, so the order read stuck for intake's own reason.
2. Payment's reversal was refused, which filed a second letter.
3. A replay told every step with a letter to resume, and also redelivered the parked `StepParked`.
4. The order read stuck again while payment moved on. It was cancelled, and shipping was left with a parked call for good.

The wrong guess was that exactly-once, in-order delivery made stale news impossible, so that replay numbers were needed only
for `hold`. Poison reorders. Now a letter records whether it is forward work, only such a letter resumes its step, and news
of trouble from before the last resumption is ignored. 400,000 seeds then passed; the build runs 20,000.
