# The console gave an all-clear above a table of failing calls

**Found by** a model tester, in Chromium. It is K100.

**How it showed.** With payment down and only a refund or a stuck order waiting, the banner read "Nothing needs attention". So it did for 41 s while payment throttled. On the shopper's page, a final order beyond the first ten never changed again.

**Cause.** The banner and the table each judged a provider by their own rules. The banner's needed an unfinished order, and had none for throttling. The shopper's page read older orders again only while they were open, though a final one can be refunded, shipped or erased.

**Fix.** One function, `providerTrouble`, now gives both the banner and the table. The shopper's page reads every order that it shows about every 10 s. The alerts had no such gap, since none of them asks for an unfinished order.

**Tests.** `logic.test.js` had a test that demanded the false all-clear, and now demands the alarm. `truth.test.js` shows throttling and the eleventh order in a browser.

**Cost.** The warning about failed calls stays for up to 90 s after the last one.

## A frozen node

Its own console kept the all-clear for 7 s after a request had gone unanswered, since one timer served both to withdraw that and to raise the alarm. The all-clear and the word "Live" now go once a reading is half an interval late, which is 1 s in a small cluster.
The console asks every 2 s, so what it shows can be 3 s old. The alarm still waits, since a sound node may wait that long for a dead peer. "the all-clear goes once a reading is a second late" in `console.test.js` steps the page's clock, so it is not timed.

## The backup and the archive

A later model tester took both folders away for 45 s, and the banner still gave its all-clear, since it had no rule for either. It now has one for each of these lines of `status`: a failing or missing archive, a backup that fails, lags or lacks a base,
a feed that fails or is partly off, a release that does not fit, a node in doubt, and a directory with no leader. Both read the same fields of `/v1/cluster`, but each words them itself, so a new field needs a rule in both.
The first version raised the feed's trouble in every cluster without a feed, which `truth.test.js` caught. The test is "each trouble that status prints raises an alarm" in `logic.test.js`.

## The small faults

The console now says that an erasure worked, and why a job left orders out. A refund's amount takes Enter and ".5", and a long metadata value wraps. `console.test.js` and `own-site.test.js` show each in a browser.
