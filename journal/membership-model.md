# Model-check changes of members

## The problem

[The start gate](start-gate.md) asked both peers. Once members change, a replica with an old disk has also forgotten who its
peers are, and the map that would tell it was on the same disk. The rule for that was attacked before it was built.

## The model

[tests/models/membership.pml](../tests/models/membership.pml) has no directory. A leader makes any change that the rule allows, and a map
holds any membership that was ever committed, which covers whatever a directory could ask for. Logs are paths in one tree, so a
log is one byte. Late messages stay in the first model.

Being able to elect is checked as a property of each state: if everybody restarted now, could somebody win?

## What changed from the first rule

- **A node without a replica answers.** At first it stayed silent, since its zeros could lower a floor. But a learner whose
  map never named it, or no longer does, then holds up every gate for ever, with all nodes up. Spin needs 1,329 states to show
  it. Now it answers with zeros and its map's membership, which tells the asker where to look next.
- **A log's last membership but one is committed.** A restart forgets the commit index. A adds L, promotes it, and appends its
  removal alone. X wins the next term with L, commits, and is wiped. A reports the founders as committed and the removal as its
  latest, and neither names L, which has the only copy.
- **A learner is promoted only once it holds its own addition.** Being within 64 entries is not enough: a voter whose log
  doesn't name it may delete itself.

No part of the first rule was needless. [tests/models/README.md](../tests/models/README.md) lists what goes wrong without each.

## Bounds

Unless a row says otherwise: 3 nodes, all founders, 2 terms, 3 changes, 1 lost disk, 1 deletion, and no entries but the changes
and each term's first. A gate's answers come together.

| Bound | States | Result |
|---|---|---|
| One write | 7.1 million | Holds |
| One write, two founders | 8.1 million | Holds |
| 4 changes | 2.7 million | Holds |
| 2 lost disks, one after the other | 2.4 million | Holds |
| Anything may happen once between two answers | 2.3 million | Holds |
| A map arrives at any time | 5.4 million | Holds |
| Two founders, 3 terms, 2 lost disks | 46 million | Holds |
| 4 nodes | 93 million | Stopped unfinished, with no violation |
| Two founders, 5 changes, 2 deletions | 9.5 million | Stopped unfinished, with no violation |

The first two are what `check.sh` runs. The others stored a hash of each state, and could have missed a few.

One part is kept without Spin's word for it: an answer's committed membership includes that of the answerer's map.
`-DNO_MAP_IN_ANSWER` passed on 3 nodes, and a search on 4 was stopped at 63 million states. In the
[simulation](simulating-moves.md), answers without any membership lose orders.

One wrong guess: a run with 3 terms found a group that could not elect, because the model let a disk go back to a log that held
its node's own removal. No leader sends that, and this is the reason why none may.
