# A restore that opens before its sealed files are back

## The problem

A restore copied every file before a node could start. With a week of the normal load that is 74 GB on each of twelve nodes, or five minutes at 250 MB a second, and it grows with every further day. The goal is to take orders within five minutes at any age.

A new order with a UUIDv7 key needs no sealed file. So the least that a shard needs is its unsealed rows, under 100 MB, and up to 1 GiB of log.

## The options

They were compared by argument.

| Option | Verdict |
|---|---|
| Copy faster | It only moves the age at which the goal is missed |
| Read absent files from the backup, block by block | A part is 4 MB, compressed and encrypted as one, so a page of 20 would download 28 MB. Rules that may wait for the disk would wait for the network, on the loop |
| `restore` goes on copying beside the running node | The node would need no keys to the store. But a restart ends the copy, an operator can forget the second step, and the node can't say which file it needs first |
| Each replica fetches from whichever peer has the file | After a restore no peer has it |
| **The folder lists its absent files and their source, and the node fetches them** | Chosen |

## The design

- **`absent.list`** lies among a store's rows. It names the sealed files that may be missing, each with its parts in the backup, and has the store's address and secrets encrypted under the nodes' secret. Any other missing file is damage, as before.
- **The list goes with every export.** So the child of a split, a moved replica and a rebuilt one inherit it, and fetch the rest for themselves. No code of splits or snapshots changed.
- **A read that needs an absent file throws `FileAbsent`,** in the one place where sealed files are opened. A transaction that throws has no effect, so no rule can take the row for missing. A request gets 503, an event is deferred without counting as a failure, and a merge is put off.
- **Files come in the order of need:** one for which the node's own work waits, the keys and then the orders of shards that are being read, and then the followers'. A file is checked against its name, which is its SHA-256.
- **No base is begun while files are absent.** Old bases are deleted only behind a newer one, so the files stay in the backup until some replica has had them all. That was wrong after a split, and [a parent now waits for its children](bugs/bug-parent-deletes-its-childs-files.md).

### Recovery was the hard part

I expected recovery to need a handful of files. It needed nearly all:

| It reads | Why that grew with age | Now |
|---|---|---|
| The key of each order that the backup lacks | Providers keep only a digest of the key, and not its date. The 125 orders of a shard's last second reach nearly every file of keys, which are 3 GB | The key is noted as unchecked, and its order stays undecided while the shard opens. A repeat of that key gets 503 |
| The order of each refund that a bank has ever sent back | That list is as long as the history | The order stays undecided until its file shows whether it is this cluster's |
| Every order, when one service's data has gone back alone | It looked for the unfinished ones | It skips the sealed files, which have none |

Putting the key's check off opened a way to charge twice. The backup may hold a stuck order whose key another history has used for an order that was charged. Recovery cancels the stuck one, but it found that order through the key's row, which is now absent, so `recover --replay` would have charged it.
Unfinished orders are never sealed. So when any key is unchecked, recovery walks the unsealed orders, and withholds those that have such a key.

### Why a rebuilt node does not open early

It could: it would vote after seconds. But a move deletes the old replica once the new one votes, so three moves in a row could delete every copy of a file. The backup is what makes an absent file safe, and a cluster need not have one.
A lazy replica that was elected would also answer 503 for orders that its peers could show. So a snapshot lacks a file only if its source does.

### Why it is not the default

A part of which both copies are damaged is found only after the cluster has opened, when going back to an older base costs a second restore. A small cluster gains nothing for that.

## What was measured

One node had one shard of 16 million orders, which is 2.5 GB, and a backup in a folder. The machine was shared and busy.

| | Whole | Early |
|---|---|---|
| `restore` on one core, three alternating runs | 25.7, 21.4 and 27.2 s | 4.0, 4.6 and 4.1 s |
| Bytes that it copied | 2,529 MiB | 4 MiB |

In one run from end to end, while the machine had four times as many runnable threads as cores, the node was killed beside 1,000 orders a second. The shard opened 46 s after the restore began, with 927 lost orders brought back, and the files were all back 8 s later.
The keys had arrived before recovery needed them, so no order was left undecided, and only the simulation has seen that happen. The sale that began at the opening had an accept p99 of 6.8 s. I can't say how much of that was the fetching and how much the machine.

## How it is checked

`EarlyRestoreTest` keeps all files away, and meanwhile places orders, repeats keys, replays, splits, loses a disk, restarts and restores again. Its case of the stuck order fails without the walk of the unsealed orders. Seeds of 1,066 billion restore early among all other faults, and withhold nine files in ten for up to a minute. Of 430, none failed.

## What is left

- Nobody has restored a full-sized shard, twelve nodes, or from a bucket with this option. The log's replay is now most of the time, and its 30 MB a second is an older figure.
- The accepts' latency while files are fetched needs a quiet machine.
- No test returns a refund of an order whose file is absent.
- A node that can't read the backup keeps its files absent although a peer may have them by now. Emptying its folder mends that.
- After `--before`, or with a new store, nothing is backed up until the files are back and have been uploaded again.
