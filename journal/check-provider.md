# Checking an adapter from outside

The promises rest on a dozen rules that an adapter must keep. An adapter can break most of them and still take a shop's first million orders, since they matter only
when an answer is lost or a cluster is restored. The manual said "race a fence against calls", and gave no way to do it.

## What the check may assume

| Option | Sees | Costs the adapter's author |
|---|---|---|
| Only the providers' API (chosen) | Answers, and effects that a later call reveals | Nothing |
| Hooks for faults and a ledger, as the simulators have | Everything | A second API, which must never be reachable in production |
| A fake provider behind the adapter | Everything | A fake for each provider, which we can't ship |

Later calls reveal more than expected. After a key was closed with no verdict, its undo must find `nothing`. After a closed capture a void must succeed, and after a closed refund a
refund of the whole must. What stays hidden is a hold that the adapter has made and forgotten, a refund paid twice within the total, and anything about the adapter's own crashes.

The check loses an answer by hanging up, and makes a call late by sending it after its key was closed. It uses the nodes' own HTTP client, so it also meets their limits, such as 256 KiB for a page.
Delays are fractions of the time that the adapter took for one undisturbed call. At first they were spread evenly, but that call is often a cold one, and all delays could then outlast the
warm calls. They now fall by a quarter in each of 12 rounds.

## What it finds

`CheckProviderTest` plants 34 flaws, one at a time, in an adapter in memory, and demands that the right rule fails with the right words. Its races are 50 ms wide, which
says little about real ones. So lines were also taken out of the reference adapter, on PostgreSQL 15 and two cores:

| Taken out | Found by `check-provider` |
|---|---|
| A call's shared lock | 5 of 5 runs, in rounds 3, 7, 2, 3 and 3 of 100 |
| A fence's exclusive lock | 3 of 3, by both races |
| The compare-and-set on a key | 4 of 4, by lost answers and by racing look-ups |
| A refund's fixed key at Stripe | 1 of 1 |
| Cancelling the intent of a closed key | **Not found.** The adapter's answers agree with each other, and only the fake of Stripe shows the hold |

A run takes 8 s against the payment simulator, and 153 s with the latencies of `flash`, beside 50 orders a second. The warehouse's took 97 s at a limit of 25 requests a second.
It also passed over HTTP/1.1, through nginx in front of two adapters. Races of fences and the long list use notes, which need no provider, so a run of 1,900 requests makes only about 90 holds.

## Three ways in which it could disturb a cluster

Callers of its own were not enough.

- An adapter refuses calls with no position once it has any fence. Adapters are upgraded first, which is just when one runs the check, and its fence would have shut out the nodes of 0.3.0.
  Refusing to check an adapter with no fence would refuse every new one. So the protocol now exempts callers under `check-provider/`. An adapter that lacks the exemption fails that rule, but has by then refused old nodes.
- A founder with a new address reads all callers' fences, and refuses any that it can't parse. So the check's fences and positions have a cluster's form.
- After a check of the simulators, `verify` reported 1,815 lost orders. It now leaves out ids that begin with `check_`, which no node can make.
