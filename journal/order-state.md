# An order's state, with its rare parts in records

## The problem

`OrderState` had grown to 35 fields. A healthy order uses 18 of them, but it is copied in each of its five transactions and logged three or four times. Nothing said which fields belong together: `close()` cleared
eleven by hand, and `OrderLayout` listed all of them four times.

## The decision

Fifteen fields became four immutable records, each with a shared `NONE`:

| Record | Holds |
|---|---|
| `OutageReading` | What the step's outage clock showed at the order's last change |
| `Retries` | How long the step has been failing, and its next attempt |
| `ReplayState` | The count of replays, and the renewal of a hold |
| `Trouble` | Dead letters, a wish and a dismissal |

`OrderRecord` logs one number that says which of them are present. A healthy order's record has 18 fields and its history, where it had 36. The stored row did not change.
An entry of the history stays one number all the way to its JSON (`HistoryEntries`). A read used to build two objects for each, which was 740 bytes of an order's garbage.

The CPU that this saves was not timed by itself. The copies had cost 0.8 to 1.5 µs an order, so the gain is mostly for the reader.

## Options

| Option | Why not |
|---|---|
| A sealed type for each status | The parts don't follow the status. A final order can have dead letters, a wish and replays, and a stuck one keeps its renewal. Most fields would be in most cases |
| One record for all trouble | Every open order has an outage reading once its shard has seen any outage, so that record would always be there |
| Null for an absent part | About a hundred places read these fields, and would each have to test it |
| One sealed type for "may renew" and "is renewing" | An order that got stuck in a renewal keeps it, and a replay then sets the other. Joining them would change rules, and this change was to change none |
