# A backup without its newest files passed for whole

**Found by** a model tester (K12).

**How it showed.** A restore came back older without a word. Nodes took a recent copy of the store for the store, and `--backup-wait` answered 202 for orders that only the copy had.

**Cause.** Each segment names those before it, and nothing named the last.

**Fix.** Every 3 s, `EndNotes` writes the chain's last segment into the group's row, and into a file beside the base. A leader that finds its last segment gone writes the row at once. Nodes refuse a store that doesn't reach the row, and a restore one that doesn't reach the file.

| Option | Why not, or why |
|---|---|
| Commit the row before each segment counts | A leader without a majority could ship nothing more, and a copy from that very moment would pass anyway |
| Let `recover` say what the providers know beyond the backup | That comes after the restore, and every sound backup lacks some calls |
| A new marker file each time, and a deletion of the last | Twice the requests, and a copy of a running store could have neither |
| One overwritten file for each group | Nothing would delete it once a split is undone |
| **One overwritten file beside each base** | It expires with the base. A base that is replaced gets one more note, so the loss of its successor shows too |

**Test.** In `BackupTest`: `aBackupThatHasLostItsNewestFilesIsRefused` and `aRecentCopyOfTheStoreUnderItsMountPointIsNotWrittenTo`, which were expected to fail, and `aRecentCopyOfTheStoreIsNotWrittenToByLaterLeadersEitherAndTheBackupGoesOnOnceTheStoreIsBack`.

**Cost.** A third more writes to the store, and a small entry in a busy group's log every 3 s. A store that has truly lost its newest files now waits for an operator, as an emptied one did.

**What is left.** A store that is rolled back with its notes is, byte for byte, a sound backup of an earlier time, so no restore can refuse it. Neither note covers the last 3 to 4 s.
