# A plain replay charged a card from the config file

**Found by** a model tester, on real processes ([the finds](../../experiments/finds/deliberate-acts/REPORT.md)).

**How it showed.** With `check-provider`'s `payment-token` in the operator's file or environment, `dead-letters replay ID` charged that card for a shopper's failed capture.

**Cause.** Options are looked up by name, whatever the command. `--customer` is shared in the same way.

**Fix.** `dead-letters` takes those two only as flags, and passes over the file's. A variable may have been meant for this order, and passing over it would charge the old card, so the command stops and names it.

`--dry-run` and the filters still come from anywhere, since ignoring one would widen an action. So do `--yes` and `--take-over`, which have no second meaning.

`--customer` also lost the spaces at its ends, which an id may have. It now keeps them.

**Tests.** `ResolutionTest`.
