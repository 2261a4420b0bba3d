# Seeds with extras

No seed filled a disk, let a key expire, restored among joins, troubled the backup's store or raised the cluster version. Seeds of a billion or more (`tests/simulation/README.md`) now do.

## Options

| Option | Result |
|---|---|
| Draw the new faults in every seed | Not built. One more kind changes every plan, and so the 64 seeds that once found a bug |
| A flag for each | Not built. A number alone would no longer repeat a failure |
| **The billions of a seed are a set of bits** | Built. Seeds 0 to 11 have the same fingerprint with and without this change |
| Teach `verify` that keys expire | Not built, since that loosens its checks of one order a key. Keys expire after the verdict, under three checks of their own |

## What they found

A seed with all five takes about 5 s of a core, so three cores gave far fewer runs than the thousands for each kind that we wanted. The build therefore runs none of them yet.

| Seeds | Runs | Bugs |
|---|---|---|
| Each of the first four kinds alone | About 60 each | None |
| Mixed, while the harness still changed | About 900 | [A missing payment reference](bugs/bug-archived-without-its-reference.md), [a sound backup that was refused](bugs/bug-lagging-child-looks-lost.md) and [a shard that closed without cause](bugs/bug-power-cut-after-a-fork-closes-the-shard.md) |
| With those fixes, all five kinds, and all but several restores | 135 each | In seed 31000000373, a lost order came back with the time of a clock that had been ahead. Calls name the true time only from cluster version 5, so this stays open |

None lost an order or charged twice.

## Failures of the harness

- At first a restore could be refused if the backup had no full copy yet. That skipped 148 of 385 restores, and its pattern could have hidden real refusals. Now the backup gets ten calm seconds first, and no refusal passes.
- UUIDv7s that were made up to 20 s before their first try were rightly refused under a window of 2 s.
- A stalled node hears of a failed write only after the fault has ended, and nothing started it again. We take that for the cause of one recovery that never ended, but did not repeat that run.
- The backup has no request for a split, so a restore forgets one. The manual now says so, and the simulated operator asks again.
- A node that was upgraded before the directory's first leader founded the cluster at version 5.
- A node halts on a flipped bit in a real sorted file, which the simulation takes for a crash. Seeds that flip bits keep the stand-in.
