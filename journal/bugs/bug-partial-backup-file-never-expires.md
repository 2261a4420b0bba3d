# A crash left a file in the backup that never expired

**Found by** a model tester (K121).

**How it showed.** A node was killed between writing a segment and renaming it. All finished segments expired, and the `.partial` file still gave an erased address.

**Cause.** Expiry deleted what listings show, and they hide partial files.

**Fix.** Deleting a chain or a base also cancels the uploads in its folder. That finds the leftovers of earlier releases too, since they keep their folders from being removed.

**Test.** `BackupTest.whatALeaderDiedWritingExpiresWithItsChain`.

**Cost.** One more listing for each chain or base that is deleted.
