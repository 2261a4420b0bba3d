# Refusing a wrong start

Two mistakes at a start gave wrong answers with every node ready. Founders whose folders had all been emptied founded a new cluster
beside the old archive, and old orders read 404. A node with other provider regions than its peers would look calls up in the wrong one.

## Empty folders

A wiped founder, a founder of a new cluster and a founder of a lost cluster all have the same disk, so the sign must come from elsewhere.

| Option | Verdict |
|---|---|
| A flag for the first start | It would also cover clusters without an archive. But it breaks every existing script, and a flag that stays in a config file protects nothing |
| Halt when shard 0 has no label and the archive has one | Too late: the new cluster has by then accepted orders and filled the folders, so the next start looks healthy |
| A marker file with a fixed name in the archive | Archives of 0.1.0 have none |
| List the archive before anything is written, and ask the other founders | Chosen. `ListBucket` was already required, and a node of 0.1.0 answers the question, which is the one that a joining node asks first |

A founder that waits does not listen, so an answer always comes from a node that has data or that found no sign itself. The price is that
"all are empty" looks like "the others are slow", and the refusal comes only after a wait. The reason is logged at once, and `up`, which sees
all the folders, does not wait.

This does not cover nodes that are started by hand without an archive, or one trio of a larger cluster that loses all three disks.

## Regions

Adding the list to the fingerprint that peers compare would have been one line. But a new address would then need downtime, and so would the upgrade
from 0.1.0. What misroutes a call is the number of regions and their order, so those are compared, and an address that is new to the list passes as a move.
A mistyped address therefore passes too: providers have no name that a node could ask for.

The first plan was a stored list and a question to a running founder. That misses founders that start together with nothing stored, which is every
first start and every upgrade with downtime. So peers also compare lists as they connect, and the start gate then keeps the odd one from calling anybody.

## Private files

Giving each file a mode as it is made can't reach RocksDB's files, and a umask in the launcher misses a plain `java`. The process calls `umask` itself.
Existing files are closed by name and not by walking whatever folder was given, since `--data-dir .` must not change a user's other files.
