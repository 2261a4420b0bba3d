# The sale on twelve machines

## The first question

[Three machines](rehearsing-on-three-machines.md) missed the limits in the seconds in which they handed groups over, and two of them can't carry a third one's load.
Among twelve a node has more peers, so more packets and more heirs, and the slowest host is slower. What breaks the limits there, and do smaller shards make a move harmless? Only twelve machines can say.

## Method

Each node had one core of a virtual AMD EPYC, 4 GiB and an 8 GiB disk, and no machine was swapped. The machines' traffic went through tunnels that use the node's core, and their speeds differ from run to run.
Each provider had four regions on machines of three cores, and the load four machines of eight. `bench/fleet` played every part, with new processes and data for each run.

## The first answer

Both runs are of a22c2dc1 on the same machines, at 3,000 `flash` orders a second for a minute and then at 25,000. `verify` passed in both.

| Run | Minutes at the peak | Undecided | Tries told `overloaded` | Accept p99, ms | In the worst minute | The load's own lag in its worst minute |
|---|---|---|---|---|---|---|
| 1. Default settings | 4 | 1,479 | 81,752 | 1,114 | 6,193 | 19 |
| 2. 48 shards, the heap touched at the start, up to 60 s of warm-up, and `PerMethodTrapLimit=1` on six nodes | 3 | 0 | 0 | 75 | 93 | 18 |

The second run changed four things at once, on machines whose memory had been used before, so it does not say what each gained. One load machine lost up to half of its cores to its host in that run's worst minute.
The logs do show each cause apart.

- **Memory that was never used is slow.** In run 1 the first two collections under load took 76 to 125 ms on the three nodes that I read, and the later ones mostly 11 to 35. With the heap touched, the first two took 16 to 62 ms on four nodes.
- **The warm-up was too short.** In 20 s the nodes got through 442 to 12,233 made-up orders. Given 60 s, eleven reached the 30,000 at which it ends.
- **A guest is full when its loop has 52% of the core.** The tunnel takes 15%, the disk's kernel threads about 7%, and the node's other threads 6%. Whenever no idle time is left, the host withholds another 10% to 12%, probably for its own work under one quota.
- **Packets and syncs cost more than bytes.** A node that led nothing still spent 10% on its loop, 10% on the tunnel and 11% on its disk.
- **A node has only two heirs.** I had expected more, but the planner puts twelve nodes into four sets of three. A node took 31% for its own two shards, and was full with four. So when a host took 30% of one node's core, its two peers could only just carry its shards.
- **Every new turn of events throws compiled code away.** See below.

Once warm, most seconds of run 1 had a p99 of 36 to 47 ms.

## Compiled code that guessed wrong

The optimizing compiler leaves out each branch and type that it has not seen. When one comes, the method goes back to the interpreter, and is compiled again seconds later.
A node's first hand-over did that to dozens of its hottest methods, just as it had been given more work.

| Option | Wrong guesses on one node in 10 s after a first hand-over; after a first outage | µs an order in the engine, beside a control |
|---|---|---|
| The JVM's defaults | 90 to 101; 94 to 95 | |
| No guesses at all (`PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`) | Not run. A calm run had 4 after its first 40 s, against 81 | 64.3 against 52.8. With more inlining, 48.2 against 41.8 |
| **One wrong guess for each method (`PerMethodTrapLimit=1`)** | 38; 22 | 42.0 against 41.8 |

Each cell is one run on one machine. The rehearsal now also passes the lead back and forth every 3 s, has two regions, and gives the verdicts their real fields.
That gained less than I had hoped. In one run after a rehearsal of 20 s, the first hand-over cost 74 wrong guesses with the JVM's defaults, and still 38 to 40 with the limit.
The serial collector was tried again beside these: its young pauses took 16 to 24 ms, where G1's took 11 to 16.

## The second question

The heap is now claimed in the warm-up, which may take 40 s. Orders are cheaper, and forwarded requests wait for one tick less, at the price of more packets. Only these machines charge for packets and steal time. Do the limits hold on them now?

Nearly. These runs shared a new set of machines, whose load had six cores each. They had default settings, and `verify` passed in each.

| Run | Minutes at the peak | Undecided | Tries told `overloaded` | Accept p99, ms | In the worst minute | The load's own lag in its worst minute |
|---|---|---|---|---|---|---|
| 3. cfc66687 | 5 | 0 | 0 | 48 | 60 | 7 |
| 4. The same with the faults below | 8.7 | 729,282 | 1,318,395 | 10,748 | 13,763 | 21 |
| 5. 1bf7a19e, with three kinds of tick in turn | 5 | 0 | 0 | 52 | 89 | 26 |

In run 3's worst minute one host took 47% to 71% of its node's core, and another 16% to 33%. Run 5's worst minute is void, since the load ran up to 167 ms late.

I blamed run 3's seconds of 50 to 60 ms on ticks that stretch too early. That was wrong: a loop's busy share was 0.37 in the median, so they seldom stretched. The kinds took turns of 3 s.

| Ticks | Accept median, ms | The median second's p99 | Seconds over 50 ms | Idle |
|---|---|---|---|---|
| 12 ms, longer from a busy share of 0.5 | 19.6 | 37.9 | 22 of 99 | 43% |
| 12 ms, longer from 0.75 | 19.2 | 35.9 | 22 of 97 | 41% |
| 9 ms, longer from 0.65 | 16.4 | 33.3 | 20 of 99 | 36% |

Short ticks buy 3 ms with a seventh of the idle time, which an heir needs. So ticks now take 10 ms, and stretch to 16 from a share of 0.55. The bad seconds belong to the hosts, and no tick changes their number.

## Faults at the peak, in run 4

| Fault | Each second's accept p99, ms | Undecided |
|---|---|---|
| One disk does 100 operations a second, for 20 s | 41 to 301 | 0 |
| One node's packets are 50 ms late, for 20 s | 44 to 117 | 0 |
| One node is frozen for 15 s | 1,827, 1,020, 545, 140, 77, and then about 50 | 0 |
| One node loses power, and starts 5 s later | 1,393, 643, 219, 152 and 89. Then up to 9,634 for a minute of its return | 3,700 |
| Payment is down for 90 s | Mostly under 50. Mostly 55 to 125 in the 95 s that the backlog took to drain | 0 |
| All nodes lose power | Still over 2,000 when the run ended, 55 s later | 725,582 |

The returning node's loop got 3% to 16% of its core beside its rehearsal and its compiler. Its two peers were full meanwhile, and then one gave the other all its shards. After the last fault the compilers took over a third of each core for 35 s.

## The third question

Do twelve machines hold the limits for a whole sale of 20 minutes, how does release 0.3.0 do on the same ones, and what do the faults cost now?

Over the whole sale they do, but not in its worst minute. These runs shared a third set of machines, with default settings. `verify` passed in both, and no try failed.

| Run | Minutes at the peak | Accept median, ms | Its p99 | In the worst minute | The load's own lag in its worst minute | The nodes' processes | Idle |
|---|---|---|---|---|---|---|---|
| 6. 107bc3e3 | 20 | 18 | 43 | 91 | 7 | 29% to 37% | 31% to 43% |
| 7. Release 0.3.0, with its own load and simulators | 3 | 21 | 83 | 108 | 5 | 31% to 45% | 20% to 48% |

The control did far better than [any earlier fleet](sale-on-slots.md) of twelve, so much of the fall from those figures is the machines'. The new code's cores are no more idle, since it spends on packets what it saves on orders.

Run 6's slow seconds follow the hosts:

| The most that any node's host withheld in a second | Seconds | With an accept p99 over 50 ms |
|---|---|---|
| Under 10% | 193 | 12 |
| 10% to 20% | 397 | 27 |
| 20% to 30% | 373 | 61 |
| 30% or more | 237 | 67 |

In its worst minute three or four hosts took 10% to 38% at once. Nodes handed shards over 25 times in the run, and nearly every second over 150 ms came with a hand-over. Three things look worth trying, and none is built:

- A node gives its shards away one after another, 1.5 s apart, since the first hand-over itself makes it look slow. That can leave five or six shards with one heir.
- An heir's compiler still takes 10% to 23% of the core for a second or two, just when it has none to spare.
- With 24 shards the smallest move adds half to an heir's work. Only run 2 had smaller ones.

Six nodes were not tried, since twelve don't hold.

## Faults at the peak, again

Run 8 is of 87f26c52 on the same machines, at 3,000 orders a second for 30 s and then at 25,000 for 8.5 minutes. `verify` passed. Its minute before any fault was worse than run 6's, with a p99 of 37 to 340 ms. I did not find out
whether the hosts, the shorter start or the newer code were to blame.

| Fault | Each second's accept p99, ms | Undecided |
|---|---|---|
| One node loses power, and starts 5 s later | 897, 725, 77 and 48. Then 4,456 to 9,110 for 10 s of its return | 5,922 |
| Payment is down for 90 s | Mostly under 50. Mostly 55 to 130 while the backlog drained | 0 |
| One node is destroyed, late in that drain | 1,417, 680, 492, 2,097, and then about 55. Up to 469 in the 18 s of its repair | 0 |

The 5,922 were not the returning node's doing, but that of [groups which had piled up](piled-groups.md) on another.

The backlog took about 195 s to drain, where it had taken 95 in run 4. The drain's pace had been [capped](draining-beside-a-sale.md) in between, and here that bought no shorter accepts.

## Beside it, on one machine

Commit 030f58c8 alternated with release 0.3.0 on a machine with 32 cores that ran nothing else. Each used its own simulators and load, and every run passed `verify`.

```sh
bench/cost --node-cores 2,4,6 --load-cores 8-31 --warm 64 --window 15 --step 10 --climb 10000,15000,20000 --verify -- --warm-up 20s
```

The columns of rates have the accept p99 of the median second, in ms. A star marks a step that is void, since the load's own lag was over 10 ms.

| Build | CPU that the host withheld, s | µs an order at 6,250 | 6,250 | 10,000 | 15,000 | 20,000 |
|---|---|---|---|---|---|---|
| 0.3.0 | 34 | 228 | 38 | 59 | 409* | 6,078* |
| 0.3.0 | 33 | 199 | 36 | 52 | 93 | 371* |
| 0.3.0 | 2 | 179 | 36 | 42 | 66 | 101* |
| New | 1 | 143 | 18 | 21 | 25 | 40 |
| New | 2 | 187 | 20 | 25 | 29 | 48 |
| New | 46 | 171 | 20 | 23 | 48* | 102* |

The CPU is 0.86 of the release's by the medians, against a goal of 0.5.

## The fourth question

[Hand-overs are cheaper](cost-of-a-hand-over.md), and [shards no longer pile up](piled-groups.md) on one heir. Both were aimed at stolen time, which only these machines have. Does the sale's worst minute hold now, and can a node return without leaving orders undecided?

No, and yes. Run 9 is of 253418d6 on a fourth set of machines. It had the 20-minute sale, and then faults for six minutes. **It was not verified:** so long a run left `verify` too little disk, and `bench/fleet` deleted the histories when that failed.
The load's own lag had a p99 of 15 ms, and 30 in its worst minute, which voids its latencies. They were worse than run 6's, and this run can't say whether the hosts or the code were to blame.

| Stage | Accept median, ms | Its p99 | In the worst minute | Retried | Undecided |
|---|---|---|---|---|---|
| The sale | 22 | 85 | 152 | 3,759 | 0 |
| One node loses power, and starts 5 s later | 24 | 92 | 97 | 5,818 | 0 |
| Payment is down for 90 s | 23 | 110 | 138 | 0 | 0 |
| The backlog drains, with no cap on its pace | 27 | 2,474 | 4,129 | 57,655 | 6,036 |

Nine tenths of the backlog were gone after about 105 s, and all of it after 190. The undecided orders and the slow remainder all belonged to one quarter of the customers. So removing the cap was no clear gain: run 8's drain, with the cap, had left none undecided.

Run 10 repeated the sale with 570f06df on the same machines. They were switched off before its results had been copied, so it shows nothing.
