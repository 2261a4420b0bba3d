# The cluster's settings are one numbered row of the directory

The vote that is described here is gone. [Settings have one writer](one-writer-for-settings.md), and [the providers' addresses are one of them](addresses-as-a-setting.md).

**The problem.** Settings lived in each founder's options, and nodes that joined passed them on to each other. To tell which of two copies was later, they went by a founder's clock, by notes of clocks that had gone back,
and by checksums of revoked keys. [Each fix made the next bug](bugs/bug-old-disk-revives-a-key.md), and the last one had no fix: a node on an old disk accepted a replaced key, and could hand it on. Founders could also
disagree for good without anybody noticing, and a cluster whose founders were drained [had to keep one running](bugs/bug-drained-founder-on-an-empty-disk.md).

**The design.** The map has a row of settings, with a number. Maps already have an order that needs no clock, survives restores, and spreads while the directory is down, so the row inherits all three.
`SettingsOrder` and `RevokedKeys` are gone. Three questions were left.

## When does an option change the row?

A start with an option that differs from the cluster's may be a wish, a typing mistake, an old config file or an old machine image.

| Rule | Why not |
|---|---|
| The last founder to start wins | In a rolling restart, a crash of one that has not had its turn undoes the change. So does any old image |
| Options count only at founding | It breaks the documented way to replace a key |
| An option counts if it differs from what that node last started with | One mistyped key locks every storefront out at once. A config file that was rolled back on one machine looks just like an edit |
| Most founders have the value | Two old images undo a change. Founders that were never touched would also undo any later change that is made through the API |
| Most of all nodes have it | Release 0.3.0 ignored these options on nodes that joined, so those may carry stale copies, and would outvote the founders |
| **Most founders have it, and one of them was edited since the setting last changed** | Chosen (`SettingsVote`) |

"Edited" needs two witnesses. The directory's record of the node catches an old disk with current options, and the map in the node's own folder catches an old disk with old options. An empty folder has no record.
I first wanted it never to count, but then founders that are replaced by fresh machines with a new config could never change a key. So it counts, except where one founder would decide alone.

That let most founders with an old config put a replaced key back, if one had an empty disk. I had thought that they could not be told from new machines with a new key, but the key is not new. Each setting now keeps the digests
of its earlier values. To return to one, most founders must each have been edited, and an empty folder does not count. Refusing every return would be simpler, but then a second key that was added by mistake could not be taken out again by the options.

The price is that a change shows after the second of three restarts and not the first, and that one restart can't try a value out. In return the nodes that joined need no restart at all.

My first sketch had each node read the row, change it and write it back if the number was the same. Founders that start together would have taken turns, at one review of the directory (250 ms) each. The leader now
judges each declaration as it comes. For that it needs only digests, which it keeps in the node's seat, so a fleet's declarations are not sent again with each change.

## When may a starting node check a key?

| Rule | Why not |
|---|---|
| Once a working directory stands behind its map | Orders would wait for the directory |
| Once it has heard most of a group | An old disk and a node that was down during the change make a majority |
| After some seconds | A clock would decide |
| **Once it has the map of every peer in one shard, or that of a node which has** | Chosen (`MapCatchUp`) |

A replica's start gate already waits for exactly that, so no order waits longer than before. Until then a key gets 503 and not 401, since a storefront gives up on a 401.

At first that 503 came at once. `MembersTest` showed what it cost: requests used to wait for a leader through a restart of all nodes, and a shopper now used up 20 tries in 18 ms. So they wait up to 2 s for the keys
(`KeyWait`), within one share of the memory budget, and a late try's age includes that time.

That has a cost. If all nodes were down and one stays so, `status` gets no table, only the sentence that names the missing node. And `up` read the founders' maps through the API, to learn which other nodes they
were waiting for, which could no longer work. It now asks with the cluster's secret, as a joining node does.

Founders that all start with a new key would accept the old one from the moment they have caught up until their vote is committed. So for its first 5 s a node with an edited key accepts only the keys that its options
and the row share, answers 503 to others, and reads unready. That time only chooses between 503 and the row's answer.

A node that had joined has no options to go by, and at first accepted the old key until that vote was committed, for about 240 ms. A test on real processes came upon that by chance. Starting nodes now put the digests of what they propose
in their stamps. A node that hears of one while it catches up passes it on, and answers 503 to that kind of key until the row has the digest or the 5 s are over.

That test then failed again on a busy machine. In a run that passed, 2.2 of the 5 s went by before the directory had a leader, so they had probably run out. The next fix counted them from when the directory works, or from 20 s on if it doesn't.

### No timer ends the vote

Both fixes were wrong in the same way: the row's answer to the old key is 200, so the time chose more than I had thought. A simulated test now cuts all links in the middle of such a start.
Before the second fix a cut of 6 s let the old key in. With it, the key got in after a cut of 90 s before the directory worked, and after one of only 6 s just afterwards. It also got in where three of six founders started 40 s after the others.
The failed runs kept no node logs, so these tests show that the timer gives that very failure, and not that nothing else did.

| Rule | Why not |
|---|---|
| A longer timer | A vote can take any time |
| Wait until the row has the proposed digest | A mistyped key never gets there |
| Wait until the proposer's seat has it | Hearsay of a proposer that has died would go round for ever. And between the first vote and the deciding one, a node that has heard of only the first would accept the old key |
| **Ask the directory's leader, which answers once it awaits no vote** | Chosen (`AwaitedVotes`) |

Each stamp says whether its node is about to vote. The leader awaits those nodes, and founders that it has not heard since it started. It gives one up after a minute of silence while it leads. That clock only says who is down: a founder
that votes later is one more step of a rolling restart, during which the old key is rightly valid. A node that knows of no proposal asks nobody, so an ordinary start still needs no directory.

The price is that a node which starts beside an edited key answers 503 for as long as the directory is down, and for a minute if a founder stays away. Nodes that keep running, or that catch up among themselves without hearing
any founder, go by the old row until the new one reaches them.

## How are keys kept?

Maps go into logs and backups, and the file `welcome` had been encrypted, so keys in plain text would have been a step back. Each is encrypted with the cluster's secret. The nonce is a MAC of the text, so equal keys give equal bytes:
the directory compares digests of those, and a simulation stays repeatable. Under a new secret every founder's keys count as edited, so they are stored afresh with no further code. Limits and times are not encrypted, and outlast that.

## What stays outside the row

- **The founders' addresses.** A node needs them to reach the directory at all, so one that joined still asks until a founder answers (`Admission`).
- **The providers' addresses, in part.** Nodes with other records refuse to connect, so a change of records can't travel in the map, and `ListConfirmation` stays. The row has a copy, by which a node that joined goes if no founder answers it.
- **The feed.** `FeedAgreement` compares the Kafka clusters that each node's brokers lead to, which no stored text can tell.

## Limits

- If an old image takes the current map from a peer and restarts before the directory has heard it, its old option counts as edited. That is one vote, and decides only where that founder decides alone.
- A founder that decides alone, on its current disk, with a config file that was rolled back, can't be told from an operator who takes a change back.
- Most founders on their current disks, each with a config file that was rolled back, put a replaced key back. That is how an operator takes a change back.

**Tests.** `LiveSettingsTest` has the stories of the old design's tests on whole simulated nodes, whose clocks go back a day at every start. `JoinedNodeSettingsIT` has them on real processes.
A cluster of release 0.3.0 with a node that had joined was also upgraded and given a new key by a rolling restart, at 50 orders a second: none of 3,000 was refused, and all four nodes took the key at the second restart.
