# Recovering a shard, and the upgrade

[Fences](fences.md) tell a shard that its data is old. This entry is about what happens then: how the orders are brought back in line with the providers, without any business rule knowing of it.

## The problem

In 0.3.0 each step reconciled its own call, from its own look-up, whenever that call came up after a cold start. Intake reconciled too, from another look-up. The two could disagree, every rule had to allow for a state
that was behind, and nobody looked for orders that the copy had never held. With all folders put back from a copy, 200 of 200 later keys were charged twice.

Recovery has to replace an order's state in four stores at once. Three things make that hard:

- An order's waiting calls and events lie in queues that have no index by order.
- Intake has the basket but not the payment token. The token may be in payment's row, in a waiting call, in a parked event, or in intake's outbox.
- With `--service-nodes` the four stores are four Raft groups, with events on their way between them.

## Getting rid of the old work

| Option | Why not |
|---|---|
| Mark each recovered order, and drop its old calls as they come up | Every call of every order pays a read, for good. An old call can also come up before its order is decided |
| Let all events drain first, and then replace the rows | The end of the draining can't be seen while new orders arrive, as they do in an upgrade. Old news also ends orders, and the feed would tell endings that recovery then overrules |
| Delete the outboxes | An added service, such as the loyalty example, would miss events |
| **Drop all waiting calls and failed events once, and keep their orders' names** | Chosen. Every order with work outstanding has to be looked up anyway |

Undelivered events stay in their outbox. One number in the header says up to which batch they are superseded, the four services pass over those, and an added service gets them as usual.
Whoever drops something that holds a payment token keeps the token in a row of its own.

## Telling the steps

Intake decides each order with one pure function, `Ruling.of`, and sends the steps a plan: forget, keep, call, park, capture or undo, with the key of the effect that stands. The steps don't interpret the providers' records.
Intake takes the order through the ordinary changes, so the backlog's counts, the dead letters and the feed needed no code of their own.

The plan travels as an event, and so arrives exactly once. The catch is that payment can act on its plan, and its news can reach stock before stock's plan does. That plan would then wipe out the reservation under way.

| Option | Why not |
|---|---|
| Deliver all plans before the shard opens | An upgrade decides orders while the shard is open |
| Have the steps acknowledge, and then tell them to go | It doubles the round trips, and the order must stay hidden meanwhile |
| Make each delivery wait for the receiver's mark of intake's stream | It doesn't cover two services in one group |
| **Each step passes the plan on before anything else, and acts on the first copy** | Chosen. Streams are in order, so the plan is ahead of all news that follows from it. It costs nine handlings an order in place of three, and only in a recovery |

## Which orders are taken

Those that the providers list, and those with work outstanding. A stuck order that is neither needs no look-up, and only has its version raised. I first applied that to every stuck order. A scenario test showed the hole:
an order that is stuck on news which intake itself has parked can be replayed and confirmed without any call. Those are always looked up now.

A listed order that the shard lacks is either lost or archived. Asking the archive would make recovery depend on a third system. Stamps rise within a shard, so an order that is newer than all that were archived is lost, and any
other is taken to be archived. A lost order also raises the shard's last stamp, so no new id can meet it.

Two orders can have one key, if the copy holds an order that the cluster dropped or a twin has run. Deciding one before the other would need a barrier. Both are flagged during the listing instead, each is decided
by itself, and the one with the better claim keeps the key.

One order must not keep a shard closed. If a look-up can't be read, the shard opens, that order answers 503, and it is tried again every 5 s. That is the same machinery as the upgrade's, so it cost nothing more.

## The upgrade

The first start on an earlier release's folders may be a restore, and no provider can say so. It runs the same parts in another order: drop the old work, open, and then decide in the background. Only the dropping holds up new
orders' calls, and it needs no provider. An open order of the old release answers 503 until it is decided, and one that is asked for goes first. Showing the stored state was the alternative, and could say `uncharged` of a charged card.

Old data has two cases of its own, both in the table. A stored `cancelled` counts as a note, since those releases told the customer first. An undo at the warehouse that no refusal explains is a cancellation, since 0.1.0 left no other trace.

A backup from before the upgrade can't bring back what the old release did afterwards, since its calls had no position. A run on real processes charged 27 keys twice that way, with no warning. Some of those orders had been
captured by the new release, and came back without their keys. Such captures now carry the key's digest. For the rest, `recover` asks for `--forget-lost-orders`.

## Versions and the feed

A recovered order's version is raised to the timeline times 2^42. That is above the times to which 0.3.0 leapt, until 2109, and exact in JavaScript for 2,047 timelines. The upgrade is timeline 1.

Settled orders keep their stored version, since most are in the archive. That let a version fall: recover an old backup, in which the order is lost and comes back raised, and then recover a later one, in which it is settled.
It takes two recoveries. So every version is *shown* in the present range, and nothing is rewritten. At first that began with timeline 2, which [was too late](bugs/bug-settled-versions-across-a-recovery.md).

The feed used to read its topic back after every restart of all nodes, to learn what consumers had been told. That took a Kafka consumer, a bookmark, notes for each order that could leak, and a guess whenever the topic had lost records.
Now a recovered order's numbers jump to 2^30 plus the timeline times 2^19, which is above 0.3.0's own jumps until 2054. The price is that an event can be told twice after a restore, so an event that happens once has an id from its type.
An event that an earlier release stored keeps its number as its id, since that release may have sent it just before it stopped. The changelog first said to let the feed drain, which a killed cluster can't. New events carry a flag of two bytes.
One number in the outbox's header would be smaller, but would miss the events that are set aside.

## What can't be recovered

An order can read `pending` again after its owner has seen it `stuck`, and `replays` can fall. Getting stuck is the absence of an answer, and a replay during an outage reaches nobody, so no provider can witness either.
A note for them, as for cancellations, would have to wait for the very provider whose outage made the order stuck. An ending is different: it always follows a call or a note.

An order that was accepted and archived after the backup comes back without its basket, although a file of the archive has it: 40 of 40 in a run with a short `--archive-after`. Files are named by their content, and only the
shard's rows lead to them. Finding them needs a listing of the archive, which the nodes can't make yet, and a rule for files that a crashed leader or a twin left. That is not built. Shipping the log will bring those rows back too.

## Wrong guesses

| I assumed | What showed otherwise |
|---|---|
| If a provider gives no list of fences, an open shard needs no recovery | Two of the first 150 seeds: one failed request hid an adapter that had lost its fences. The shard now keeps asking for a minute |
| A rule can't throw while it saves a token | A seed with poisoned rules lost one. Saving reads nothing now. A plan that fails is never parked, and the order's later events wait behind it |
| A dead letter that is still true should keep its number | A bulk job in the copy then replayed an order that it had replayed in the lost history, and made a second hold |
| The two providers list different calls | One adapter can serve both, and each hold then counted twice |

## Speed

Three nodes with 24 shards and both simulators shared three cores of a Xeon. All folders were put back from a copy of the empty cluster, after `load --workload plain` had made 238,000 orders and 952,000 calls. Each row is one run of `recover`.

| The lists were read | Until all were listed | Until all shards were open | CPU of the three nodes | CPU of the two simulators |
|---|---|---|---|---|
| One provider after the other | 82 s | 123 s | 102 s | 122 s |
| The same, again | 83 s | 131 s | 100 s | 132 s |
| Side by side, in a later build | 57 s | 105 s | 97 s | 142 s |

The last run kept all three cores busy for most of its time, and the simulators took more of them than the nodes. At that rate a million orders take about 7 minutes on three cores, which was not run. A shard holds one page
of each list and at most 256 orders in memory, and its look-ups pass the providers' gates. A lost order whose listed calls all have verdicts needs no look-up in principle, which would save nearly half. That is not done, so that every order is decided from the same evidence.

On real processes, 200 keys that were repeated after a restore all got their first orders back, and 260 keys made 260 captures. A cluster of 0.3.0 with 2,171 open orders was killed, copied, run on and put back, and its upgrade was killed too.
The next start found 1,462 cancellations by their old marks, and `verify` passed.
