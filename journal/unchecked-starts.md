# A start that has not passed its check leaves nothing that counts

## The problem

A shard asks its witnesses only once it has a leader, and a leader means an election, a leap of terms and some writes. So a start on old folders has changed every disk that took part before anybody knows that the folders are old.
The operator then mounts the right disks, and [they lose to what that start has left](bugs/right-disks-are-called-old.md).

## Options

| Option | Why it was or wasn't taken |
|---|---|
| Tell the operator to set aside every folder that took part | It is a note, and no fix. The third disk may also hold the only copy of another shard's last order |
| Ask the witnesses at the start gate, before any election | The question needs the rows of the best log. A closed shard would have no leader to raise its alarm or be recovered, and the check would exist twice |
| Keep the gate shut if one disk knows of a commit that both others lack | It misses a third disk that lags as far as the old folders do, and it shuts shards that the third disk saves today |
| **Make the start undoable** | Built |

These were weighed on paper, and only the last was built.

## The design

| What a start leaves | What it leaves now, until it has passed |
|---|---|
| Entries of a later term | Each write says that it is unchecked, and where the start began (`UncheckedStart`). A replica that ends with such writes, or with a bare leap of terms, gives way to a later disk: it is deleted and copied anew |
| Epochs in which the nodes took part | None. A node tells of its epochs only once all its groups have passed |
| Its cold start in the map | None |
| Changes of members | None |
| An era of the directory | None, if the witnesses know of a later map. Otherwise the era is sound, and a directory's replica that it contradicts is rebuilt. Its node used to exit |

An operator's mark or recovery counts as passing. Any write without the row ends an unchecked start, so a leader of release 0.6.0 can't leave one behind by mistake.

A replica gives way only on proof. A peer's later entry is none, since a leader that stayed up can add one after it has answered a gate, and a plain restart would then cost two copies of a shard. The entry must be known to be committed, or be on most disks, or the start must have been refused.

## Wrong guesses

- I first thought of one shard. With several, those that have lost nothing pass on the old folders, and so does the directory. Their epochs made the right disks look old all the same, so passing is judged for the whole node.
- For those shards the right disks may hold an election that the third disk missed. That made their nodes exit, though nothing was lost. A replica with no write beyond the parting is now rebuilt. The map only permits that, and a live leader must contradict the replica first. By the map alone all three copies could have been deleted at once.
- A node that had caught up on an old disk went on looking old until it had passed, and with a second lost disk its group never started. Seed 2 showed it. A gate that opens now clears the blame that it has heard.
- A new cluster moves its replicas to separate machines before it calls any provider. After a restart in that time, the move waited for the check and the check for the move. Seeds 7100129, 7100202 and 7100210 hung so. A group that has never had a fence is exempt.
- The exit for the directory's log had hidden another fault. A folder that a restore has left out tells of later epochs, and the running nodes then took themselves for old. A replica that has passed no longer does.

## Two starts that no witness answers

Both were first listed as left, and both could lose an accepted order. [The story](bugs/unanswered-start-overwrites-the-right-disks.md) has the runs.

**Two histories can leap to the same term.** Raft then takes their entries for the same, and the longer log wins.

| Option | Why it was or wasn't taken |
|---|---|
| Leap by a random number of terms | It only makes the clash rarer |
| Leap from the highest term that any disk has voted in | A node can answer a gate and die before it opens its own. With three old folders no disk has seen the other start |
| Compare the epochs that each start recorded | With three old folders their counts are equal, and their random halves decide |
| **Name each start by its first leader's epoch** | Built. A peer says whether its first committed write after the start's beginning has that name |

The name replaced the rule that a refused start gives way to any longer log, under which one uncommitted entry could have had two sound copies deleted.

**One right disk has no proof that its last entry counted.** It used to follow the unchecked start, which overwrote the entry. It now keeps its gate shut. If the start passes, no witness had heard of the entry, and if it is refused, it gives way.
That needs two other voters, so a group with two or four voters, or with one that is gone, does not wait.

## The model

[unchecked-start.pml](../tests/models/unchecked-start.pml) has three starts, two writes and four changes of folder. It holds in 22 million states, and fails without each of six parts.

## What is left

- A start that stops between its election and its first write has no name. If a node that missed a whole passed start takes part in such a start on old folders, the two can still clash. `WANT_BARE_SAME_TERM` shows it in the model. The window is one round of messages.
- A shard that passes on three old folders has really gone on there. On three right disks it closes, and needs a recovery. That is right by then, since those disks lack its later writes.
- If a shard passes on two old folders although they lack an order that no witness heard of, the right disks' nodes exit with 78. Two histories then have accepted orders, and no choice keeps both.

The last two lose no order beyond [the stated limit](../docs/cluster.md#what-no-witness-has-heard), and `RightDisksTest` has a test of each that is expected to fail. These fixes were weighed, and none was built:

| Option | What stands in its way |
|---|---|
| No shard takes its fence while another on its nodes has been refused | It would prevent both. But one closed shard would keep its neighbours down after every power cut until somebody recovers it, and a refusal can come later than the neighbour's pass |
| Rebuild the contradicted replica, and keep the node running | It deletes what may be the only copy of accepted orders, as after a restore that left the node out |
| Keep the cold start out of the map until its whole node has passed | The nodes would stay up, but the shard would have a leader that can't commit, and nothing would name the cause |
