# A moved backup skipped a damaged file of the archive

**Found by** a model tester, in release 0.6.0.

**How it showed.** One bit of a file had flipped, and the backup got a new place. `status` gave the all-clear, the operator deleted the old place as the manual says, and 20 orders were gone.

**Cause.** The roll call took any file that it could not copy for what a failed write had left, and counted the shard as copied. It did the same for an upload that an erasure's sweep had cancelled, and it took an empty folder of replacements for a copy.

**Fix.** The roll call knows which files a shard needs, and `status` warns while any of them lacks a copy. See [counting copies](../counting-copies.md).

**Tests.** `ArchiveCopyTest.theyGoOnWarningWhileAFileCannotBeCopied` and `aCopyWhoseUploadIsCancelledDoesNotCount`, and `SecondCopiesTest.anEmptyFolderOfReplacementsIsNoCopy`.

**Cost.** Each roll call asks the shard for its slices. A file that is lost for good keeps `archive_lacks_copies` on beside `archive_failing`.
