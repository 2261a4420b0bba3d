# What the fixes after 0.4.0 cost

Several fixes add a check to every order's path: changes that wait for a note, dated keys, unread bodies, the gate's rates and former regions.
`bench/cost --warm 50 --window 25` ran e7dad023 and d09c0a17 in turn, three times each, on an otherwise idle AMD EPYC virtual machine. Three one-core nodes took 6,250 `flash` orders a second.

| | e7dad023 | d09c0a17 |
|---|---|---|
| CPU an order, in µs | 189.7, 193.6, 201.3 | 173.4, 166.4, 184.1 |
| Accept p99 in the window, in ms | 27.5, 24.3, 25.2 | 22.1, 21.8, 22.3 |

So the fixes cost nothing that this can measure. None aimed at speed, and we did not look for the cause of the lower figures. `verify` was not run.

The guard against hung disks came later, and is not in these runs. Nor is the Stripe adapter, which now makes five commits for a call where it made four.

Three shorter runs of each (`--warm 40 --window 15`) gave 225.7, 179.9 and 195.1 µs for e77aa554, which has that guard, against 209.9, 277.0 and 189.0.

## Refusals, the last guard and old folders

These fixes add look-ups for refused keys and early cancellations, a header on each call, and a check of the fence's age. The same command ran e7dad023 and 1966bb87 in turn.
The virtual machine waited for its host in three of the six runs, so each figure has that wait beside it.

| | e7dad023 | 1966bb87 |
|---|---|---|
| CPU an order, in µs | 234.0, 256.3, 205.4 | 180.2, 227.1, 176.0 |
| Accept p99 in the window, in ms | 102.4, 872.4, 24.7 | 28.5, 37.4, 22.5 |
| Seconds that its cores waited for the host | 63, 114, 2 | 4, 64, 0 |

Again no cost shows. In its disturbed run 1966bb87 left 4 of 431,246 orders unaccepted, all outside the window. The providers were simulators, so the Stripe adapter's new locks, queries and fourth request for each order are not timed.

## Gaps, reservations and last tries

These fixes put the key's digest on each reservation, compare each new stamp with the history's gaps, and look for one more header. The same command ran e7dad023 and 98eba1e9 in turn.

| | e7dad023 | 98eba1e9 |
|---|---|---|
| CPU an order, in µs | 171.0, 176.3, 184.9 | 175.8, 157.6, 215.2 |
| Accept p99 in the window, in ms | 21.8, 21.8, 26.1 | 23.3, 20.6, 28.5 |
| Seconds that its cores waited for the host | 0, 0, 10 | 0, 0, 18 |

The medians of CPU are equal, and every run accepted and settled all 431,246 orders.

## The dispatch, leases and the health report

The first fixes of 0.6.0 give each confirmed order a fifth call and three more transactions. They also have each node renew its leases and judge its health every second.
`bench/cost --warm 60 --window 20 --load-cores 8-31 --verify` ran release 0.5.0 (c145361c) and 9d097223 in turn, on an otherwise idle AMD EPYC virtual machine that never waited a whole second for its host.

| | c145361c | 9d097223 | Medians |
|---|---|---|---|
| CPU an order, in µs | 163.6, 153.2, 171.7 | 176.2, 172.2, 169.0 | 5% more |
| Of which on the loops | 120.2, 118.5, 132.1 | 138.9, 135.4, 129.8 | 13% more |
| Accept p99 in the window, in ms | 24.3, 20.9, 21.6 | 22.7, 22.9, 21.5 | |
| Settling's p99 in the window, in ms | 114.7, 114.2, 116.7 | 120.8, 121.3, 119.3 | 6 ms more |

So these fixes cost about 9 µs an order, and perhaps 15 on the loops, though the ranges of CPU overlap. They stay whatever they cost.
Every run accepted and settled all 449,995 orders, held the limits in its window, and passed `verify`. The nodes started cold, and the compilers still took 20 to 24 µs in both builds.
Over the whole of each run, with the cold start, the accept p99 was 305 to 393 ms before and 342 to 471 ms after.
