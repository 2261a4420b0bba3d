# The all-clear stood while the second copies needed a lost secret

**Found by** a model tester, in release 0.6.0.

**How it showed.** After the secret was lost, `status` gave the all-clear while 102 of 160 second copies could not be read. The loss of one file of the archive then cost its orders.

**Cause.** The roll call compared names. Only the scrubber encrypted copies anew, at one file a second, and nothing recorded how far it had got.

**Fix.** A name counts only once the store has a note, under the current secret, that each of the shard's copies has been opened. See [counting copies](../counting-copies.md).

**Tests.** `ArchiveCopyTest.afterTheSecretIsLostTheyWarnUntilEveryCopyIsEncryptedAnew`.

**Cost.** After an upgrade, a split or a change of the secret, a shard reads its indexes and the first 64 KiB of each second copy once, and `status` warns meanwhile.
