# Judging a recovery

## The problem

The simulation's judge forgave whatever the nodes could only guess at after a restore. It left out every order that was accepted after the copy,
so a key that was charged twice could not fail a seed. It forgave a cancellation that no provider had heard of, a capture without a verdict,
and a hold that a forgotten replay had made. It recognized these cases by matching the English of `verify`'s findings. With
[fences](fences.md) and [notes](notes.md) none of them should happen, so the judge had to stop allowing them.

## Options

| Option | Why not, or why |
|---|---|
| Teach `verify` about several histories | Nearly every check compares two answers in time, and real runs would carry code that only the simulation can feed |
| Judge only the history that is kept | Misses the point: what a customer was told before the restore |
| Keep the excuses, and type them | Each needed its own record from inside the nodes, such as when a dead letter was taken |
| **Judge each history with `verify`, and add a few rules across them** | Chosen. `verify` needed only a typed `Finding` |

An answer is *forgotten* if a history that is not kept gave it, and *stale* if its shard was behind the providers and had not closed yet. The
simulation sees the exact instant of a closing in the group's committed fence, so the stale window has no margin. A ledger's line has a position
only if the adapter stored it, which tells exactly which orders must come back.

Forgotten replays needed no excuse once recovery counted them: an order that it finds ahead of a stuck state gains a replay, and never shows
fewer replays than it has further holds.

## What the seeds and scripts found in the product

| Found | Cause | Fix |
|---|---|---|
| A lost order came back with a total of 0, in about one seed in 250 | Payment had refused its authorization, so only the cancellation's note named it, and a note had no amount | Notes carry the total |
| A stuck order read `hold_expired` beside `hold: held` | It was stuck in renewing a hold with 90 minutes left. Recovery took any renewal for a lost hold | It blames payment |
| An order at its third attempt gave no reason | Recovery cleared the reason as it sent the order on | It keeps it |
| An order one second old showed its sixth attempt | With services apart, a closed group's outage clock ran on, and reached intake in one jump | The clock stands still while the group is closed |
| One bulk replay made two holds | The job was running in the copy, and took the order again after the lost history had | The letter is filed anew |
| `recover` called a shard open whose provider had lost its fences | That provider gave no list of fences, which was taken for an outage | It waits for the list |
| With services apart, a power cut during one provider's outage stopped the whole shard | No event flowed until every group had its fences. No order got stuck, and none could be cancelled | Only calls that need both fences wait |
| One version named two states, in about one seed in 3,000 | The copy revived a rejection that the cluster had dropped and then made again later. Recovery left the versions of settled orders alone | It raises every order that it takes |
| A key returned a cancelled order, although another order of that key had been charged | The shard had opened with the charged one undecided, since its look-up was garbled | A key that two orders claim gets 503 while any order is undecided |
| A reservation waits for payment after a power cut | Its deadline needs payment's clock | None. The limit now names it |
| A settled order's version can fall | It keeps its version in a recovery, while a twin or an older copy that lacks the order raises it | From the second timeline on, every version is shown in the present one's range. The judge allows the rest for twins |

No seed found a double charge, a charge after a cancellation, or a power cut that closed a shard.

## Where the judge was wrong

Most early failures were the judge's own.

- It wanted every version to rise. A settled order never changes again, so it may keep its version if it reads exactly the same.
- It wanted every order back of which a provider had stored anything. The closing of a key, or a void that found nothing, shows only that the order's
  call never arrived.
- It let an order lose its key only if it was accepted after the twin had started. The twin knows nothing from the *copy* on.
- It knew the cause of a dead letter by its error, which a recovery replaces when it files the letter anew.
- Its regions each sold the whole stock, since real ones share it through the first region.
- It counted a late call as the cost of a power cut, because such a call enters the ledger only when it executes.
- It let an order lose its key only if it had had no effect, since two orders of one key meet at one provider's fence. They don't if the key is sent with a free basket to one history and a priced one to the other.
  In seed 8711509 the cluster booked the free order while the twin authorized the other, and recovery kept the first and voided the second. Only asking both providers before every first call could stop that hold, and a
  power cut in an outage of the warehouse would then stop all authorizations. So such a rival may have had one hold or reservation, if that was undone.

## Proving the judge

Seven bugs are planted, each of which removes one rule, and each is caught by seed 13. Two lessons came of them.

A bug that dropped the keys' digests charged keys twice, yet was reported only as lost orders, since `verify` could not trace an order without
a basket to its key. The judge now also counts captures by key from the ledger and the requests alone.

A fence that ignored later calls survived 40 seeds with power cuts. A power cut after the copy draws a new fence, and the old copy is then refused
for that reason alone. The rule about positions matters only when nothing else has happened, so that bug is hunted in seeds without power cuts.

## Expected failures

A test marked `@ExpectedToFail` used to pass on any assertion, including those of the closing judge. It now expects `KnownFailure`, which only
the assertion that its issue breaks can throw.

## A hold that seemed to have no replay

Seed 2000000237 failed P12: an order read `stuck` with `hold: none`, was authorized later, and ended with a count of 0 replays. It was listed as a possible unasked charge.

The seed fails at 8eb1d651 and passes at 132d14ac with the same fingerprint, so the run is the same and only the judge differs. Its story settles the matter. An operator replayed everything at 35.95 s,
the card was authorized at 36.06 s in timeline 0, and the backup was then restored to 25.5 s. The recovery made no call but two look-ups, and the order rightly showed `replays: null`.
The judge had taken the recorded count, which the restore had set back to 0, as proof that nobody replayed. 132d14ac had mended that for another seed, with no test, and this seed was never run again.

`JudgeTest` and `RestoresTest` now script the case, and both fail without that rule. Reading it showed a gap beside it: a hold that follows a recovery with no replay was flagged only if the order
then ended, and only in the last timeline. An order that got such a hold and then stuck again passed. Each answer is now held against the calls of its own timeline.
