# A refund that 0.4.0's adapter left in doubt stays pending

**Found by** a model tester, for four refunds of four ([the report](../../experiments/finds/releases/REPORT.md)).

**Cause.** That release's plans lack `guard`, so `RefundAction.takeTurn` never sends them again, even for the whole charge.

**Open.** No fix has been tried. The changelog says to let refunds settle before the upgrade.
