# An order that recovery had not decided was archived

**Found by** a model tester, on real processes (K127).

**How it showed.** While look-ups were unreadable after a restore, five refunded and shipped orders read 200 with neither.

**Cause.** Only orders on the nodes are withheld, and nothing kept an undecided one there.

**Fix.** An undecided order is neither gathered nor released.

**Test.** `ArchiveRestoreTest.anOrderThatRecoveryHasYetToDecideIsNotArchived`. The case passes on real processes.

**Cost.** None outside a recovery.
