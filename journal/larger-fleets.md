# Fleets of 48 and 192 machines

## The questions

[Twelve machines](sale-on-twelve-machines.md) hold the sale's limits over the whole sale, and their worst minutes are explained by stolen time and hand-overs. One machine has run 102 idle nodes and splits under a light load,
but its 32 cores can't give even 48 nodes the load that each has in a sale. So only separate machines can answer these:

1. Can three nodes grow to 48 under load, splitting by themselves, with no order failing after one retry?
2. Do those 48 then each carry 80% of the 2,083 orders a second that a node carries among twelve, within the limits?
3. Do 192, also when several die and payment is down for 90 s?

The run on 48 gives each machine of the load and of the providers the work that it will have among 192, so it is that run's rehearsal too.
