# A dead letter's id acted on the order's other letters

**Found by** a model tester, on real processes ([the finds](../../experiments/finds/deliberate-acts/REPORT.md)).

**How it showed.** `replay shipping~…` also charged a failed capture, and `dismiss stock~…` also gave up a refused void. Neither named the other letter.

**Cause.** The API replays or dismisses a whole order, and the command turned the letter's id into its order's path. Jobs had guards for both cases.

**Fix.** The command reads the order's letters, and prints the others. Given an id, it does nothing if it would charge for another letter or give one up. `--customer` and `--order` name them all.

The console's page of an order read only payment's letter, so it had the same fault, and offered no action on a refused `unbook` or `release`. It now shows every letter, on the page and in the dialog, and sends nothing if one has been filed since the dialog opened.

**Tests.** `ResolutionTest`, and "an order whose undo was refused can be dismissed" in `console.test.js`.

## What that left

The request now [names its letters](../naming-dead-letters.md), which closes this.

The check is the caller's. A letter that is filed between that reading and the request's arrival is still acted on. To close that, the request must name the letters that it has seen, which needs a new field and a new refusal in the API. That was not tried.

We read the code for a way that needs neither, and built none of these:

| Option | Why not |
|---|---|
| Send a job, whose guards run in the shard's transaction | Its filter has only a service and a reason, so it would take other orders' letters too |
| Send a job only if its preview matches this one letter | The gap would stay whenever a cause has two letters. A job also takes no `--payment-token`, and answers with no order |
| Make the request conditional on the order's version | No action takes a condition, and a refused undo is parked without any change to its order |
| Read the letters again afterwards | The card has been charged by then, and a dismissed letter is gone |
