# The closing checks of 0.5.0

Unless a line says otherwise they ran at bf8f0def, which is before the last five fixes, and on a shared machine.

## The outside check

All 20 scenarios ran with seed 1, on 15 cores that were about 85% busy, and 14 held. No promise about lost orders or money broke.

| Promise | Where | What is known |
|---|---|---|
| D8 | `partitions`, `feed`, `zones` | Leaders stayed uneven for over 10 s. One went back after 20 s. A guess is that `NodeLoads.isSlower` held it back |
| D9 | `partitions` | A node on an empty folder gave no status. It probably answered 503 and named its peer there, which the check does not read |
| D11 | `crashes` | One accept took 1.001 s, and the limit is 1 s |
| D13 | `elastic`, `resharding` | The accept p99 was 286 and 436 ms, and the limit is 250 |
| D14 | `feed` | 24 orders failed. The five that were printed are erased, and the one that was read lacks its metadata in `order.placed`. The manual allows that, and the judge does not yet |

## Seeds

102,000 seeds from 9307000 ran on successive builds, from bf8f0def to 575dc52a. Of those, 48 failed for a split that did not happen. Of the first 26, 25 were [the judge's mistake](bugs/judge-counts-a-twins-split.md), and all pass now.
Of the others only [9345936](bugs/seed-wipes-the-only-cluster-id.md) has been traced.

| Failure | Seeds |
|---|---|
| An order is listed above a newer one | 9312575, 9352824, 9360977, 9375206, 9408002 |
| `hold_expired`, though no hold was near its end | 9331918, 9349942 |
| Another failure of P15 (Status is honest) | 9334357 |
| The cluster does not come to rest | 9345936, 9384199 |

## The rest

- [The earlier finds](closing-finds.md) ran whole.
- A model tester who wrote none of the code checked [a recorded load against the promises](../experiments/finds/promises/REPORT.md).
- Another opened [the data of all four releases](../experiments/finds/releases/REPORT.md).
- `chaos`, the README's commands from a fresh clone, and a new timing of `flash` have not run.
