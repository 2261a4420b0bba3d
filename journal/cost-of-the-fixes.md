# What the fixes after 0.4.0 cost

Several fixes add a check to every order's path: changes that wait for a note, dated keys, unread bodies, the gate's rates and former regions.
`bench/cost --warm 50 --window 25` ran e7dad023 and d09c0a17 in turn, three times each, on an otherwise idle AMD EPYC virtual machine. Three one-core nodes took 6,250 `flash` orders a second.

| | e7dad023 | d09c0a17 |
|---|---|---|
| CPU an order, in µs | 189.7, 193.6, 201.3 | 173.4, 166.4, 184.1 |
| Accept p99 in the window, in ms | 27.5, 24.3, 25.2 | 22.1, 21.8, 22.3 |

So the fixes cost nothing that this can measure. None aimed at speed, and we did not look for the cause of the lower figures. `verify` was not run.

The guard against hung disks came later, and is not in these runs. Nor is the Stripe adapter, which now makes five commits for a call where it made four.
