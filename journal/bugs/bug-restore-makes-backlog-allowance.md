# After a restore, the backlog passed its limit for good

**Found by** a model tester, on real processes (K99).

**How it showed.** A cluster of 24 shards was restored from a moment at which its backlog was growing. A later outage accepted 12,062 orders under a limit of 12,000.

**Cause.** Loans are safe because the lender commits first. But each shard ships its backup at its own moment, so a borrower came back with a loan that its lender had forgotten. A restore that undid a split also dropped the child's side of its loans.
In the simulation these gave 3,560 and 2,543 orders under a limit of 2,400.

**Fix.** After each recovery a shard asks every shard in its loan book once. A lender that hears of a higher total than its own adopts it, and loans with a shard that no longer exists are undone. A cluster that was restored under 0.4.0 mends itself when it is upgraded.

Clearing all loans in `restore` was turned down. A full borrower would keep its orders while its lenders got their room back, and folders that are put back by hand would not be covered.

**Tests.** `BacklogLimitTest.aRestoreOfLendersThatHaveForgottenTheirLoansMakesNoAllowance` and `aRestoreThatUndoesASplitEndsTheLoansOfItsChild`.

**What is left.** A lender that is open can use a forgotten loan again until its borrower has been recovered too. `lendersThatAreRecoveredBeforeTheirBorrowerUseNoLoanThatTheyHaveForgotten` is expected to fail, with 300 orders under a limit of 240.

**Cost.** Two requests for each pair of shards with a loan, once after a recovery. Release 0.4.0 ignores the new fields, and a lender of that release is asked again until it is upgraded.

**In 0.6.0** what was left here is [fixed by another design](../auditing-the-backlog-limit.md).
