# A disk without room for a name stops a node, or its check of the log

**Found by** an independent model tester of the fixes to storage, by reading. We found the case of snapshots when we looked for the same mistake.

**How it showed.** A node that started while no empty file could be made never changed its log's number, or noted its epochs. A copy of the log from before that start then passed for the whole. And a node
halted if a peer asked it for a snapshot while its disk was full, since the export needs a folder and a manifest. On real processes with full ext4 disks, both sources of an emptied third node halted.

**Causes.** Both notes gave up after one try. `FileDisk` did not put a folder or a link that it could not make down to a full disk, and `SnapshotSender` did not expect one.

**Fix.** The notes are tried again until they succeed. Folders and links report a full disk as files do, and an export that meets one is dropped until the peer asks again.

**Tests.** `NoRoomForNamesTest` and `FileDiskTest`. It cost nothing.
