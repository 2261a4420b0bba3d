# "Go back" hid a refund, and it was paid twice

**Found by** a model tester, in Chromium ([the finds](../../experiments/finds/deliberate-acts/REPORT.md)).

**How it showed.** A refund of $10 was stalled on its connection. After "Go back" the console showed no trace of it, so the operator entered it again, and $20 was paid.

**Cause.** Each dialog made its own key, and a closed dialog came back only if its request failed.

**Options.**

| Option | Outcome |
|---|---|
| Don't let a busy dialog close | A reload gets round it |
| Keep the unanswered key in the browser's storage | Each node's console is another origin, and a frozen node's console sends its operator to one |
| Derive the key from the refunds that the dialog shows | Taken. It stores nothing |

**Fix.** The key holds the count of the order's refunds and the last one's id. So of all refunds that are entered without sight of each other, at most one is paid, and the others' dialogs say so.
The count alone would not do, since a restore can lose an earlier refund and keep a later one. Every view also lists the actions that were sent and left, until they are answered.

**Cost.** Of two operators who mean separate refunds of one order at the same moment, one must enter theirs again.

**Tests.** In `console.test.js`: "a refund on its way shows after Go back" and "a refund that arrives late is not paid beside one entered after a reload, or on another node". The reload was a lead of the report, and did pay twice.
