# A double click on Replay stopped the job that it had started

**Found by** a model tester (B77), in [find 5](../../experiments/finds/0.7.0/pages/REPORT.md).

**How it showed.** In a window of 1024 by 600, the dialog closed on the first click, and the new job's **Stop** appeared under the pointer and took the second.

**Cause.** **Stop** was marked `harmless`, which exempts a button from [the shield](bug-press-decides-unseen.md), although it ends something.

**Fix.** The mark is gone. The other buttons that have it only search, sign in, count items, or open or close a view or a question.

**Test.** In `console.test.js`, "a job's Stop takes no click as it appears", which fails without the fix.

**Cost.** **Stop** takes no click for 0.7 s after it appears or moves. In one replay of 3,000 orders it was shown for about 3 s, and shielded for 1.7 s of them, since the findings above it came and went.
