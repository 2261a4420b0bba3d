# Finishing a backlog can fill a disk that is already short

**Found by** an independent model tester of the fixes to storage. It is open, for lack of time, and has no test yet.

**How it showed.** Three nodes had 256 MiB each. With payment down, 3,347 orders of 100 lines brought `storage_full` at 66 MiB free. When payment returned, the log grew from 32 to 90 MiB within 10 s, and all
three exited 70 in a checkpoint, and again at each start (2 of 2). On disks of 1 GiB no node halted. But disks of 768 MiB that release 0.2.0 had filled to its smaller reserve halted 40 s after payment returned, with about 5,000 orders open.

**Cause, as read.** Finishing an order writes it again, and only a merge of the whole store frees the old copy. The reserve does not count open orders, nothing holds their work back, and a checkpoint that fails halts the node.

**Ideas.** Start no provider calls below a last reserve. Checkpoint at once when the log is over its size. Try a failed checkpoint again.
