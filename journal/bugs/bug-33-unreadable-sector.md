# A sector that answers EIO stops the node at every start

**Found by** two independent model testers of storage, with a library that fails reads.

**How it showed.** With the sector in a sorted file the node was ready, took the lead and halted at the next read, at every start. With it in the log the node never started.

**Cause.** Only wrong bytes counted as damage. Disks, ZFS and btrfs report damage as a read error.

**Fix.** A failed read is damage. That became safe only once damage [deleted nothing](bug-07-last-copy-deletes-itself.md): an error that passes on all nodes now costs a restart. The log is read page by page around the
sector. A folder that can't be listed no longer passes for an empty one.

**Tests.** `DamagedCopiesTest.anUnreadableSectorIsMadeGoodByThePeers` and `aReadErrorThatPassesCostsNothing`. They use the simulated disk, so only the testers' script shows that a real `EIO` is taken as damage.

**Cost.** A sector that fails only now and then passes the check at a start, and can halt the node again.
