# Two rollbacks that fences don't see

[A last guard](last-guard.md) and [the header `Answered`](bugs/bug-restored-adapter-charges-twice.md) came later, and end most of both.

## The problem

A [fence](fences.md) is checked against history only when it is installed, which a cold start asks for. Two rollbacks come with no cold start, and each can charge a card twice.

- All nodes are resumed from snapshots of their memory, and go on under a fence that is still current.
- An adapter's database is restored with its table of fences, against the manual. Its look-ups then deny calls that executed.

We first argued that one rule would fix both. A model showed that argument to be wrong for each.

## The designs

`experiments/unseen-rollbacks/rollback.pml` has one group, one adapter, one client key, three entries and two calls on their way at a time. Calls and answers can be lost. It has no failover and no recovery. `check.sh` beside it takes under a minute.

| Design | A resumed group | A restored adapter |
|---|---|---|
| The node asks for the adapter's highest position before every call. A lease on calling is a weaker form of this | Charges twice | Charges twice |
| Each call names the highest position that its sender had sent, and the highest that was answered. The adapter refuses it unless its own highest lies between them | Charges twice | Charges twice |
| A position has a hash of the log. Each call names the position before it, and the adapter refuses it unless that or the call's own is its latest | Holds, in 6,217,475 states | Charges twice |

## No design sees every restored adapter

A call executes, and its answer is lost. The adapter is then restored to the moment before that call. The nodes and the adapter are now exactly as they would be had the call never arrived, and in that case the order must be charged.
So no exchange between them can tell the two apart. Only the provider's own records can, which is why the manual has the operator empty the fences and rebuild from those.

The second design would see a restore that has lost an answered call, which most real ones have. It would still be worth building as a guard against that mistake of an operator's.

## A resumed group needs a chain at the adapter

A snapshot can be taken between any check that a node makes and the call that rests on it. So only the adapter can refuse that call, and it must judge every one.

Positions alone are not enough for that. The resumed group writes until it has reached its old position, and sends a call that is lost or overtaken. Its next call truthfully says that it has sent that far, and passes. Two histories must differ in more than their length.

The chain is exact, but it makes the adapter refuse any call that a later position has overtaken. We drew 100,000 arrivals, with a position every 10 ms and an exponential delay before the adapter's insert:

| The delay's mean | Calls that are overtaken |
|---|---|
| 2 ms | 0.6% |
| 10 ms | 35% |
| 50 ms | 78% |

Those are lower bounds on the refusals, since each also breaks the chain for the calls behind it. An adapter whose pool of connections had begun to queue would so be sent most calls again, just when it could least take them. That would turn a slow provider into an outage
in every deployment, to guard against a rollback that an operator has to go out of their way to make. It is not built. A chain whose calls list all their unanswered predecessors might allow overtaking, and was not modelled.

## What would narrow both

A group could draw a new fence every few seconds. A snapshot or an adapter's backup from before the latest one would then be refused at the first call, with no change to adapters, and only a rollback of seconds would go unseen.
But a new fence today stops calls for a round trip, holds up bookings and captures until both providers have it, and begins a new chain in the backup. Each of those would have to change first. This was not modelled or built, and is what we would try next.
