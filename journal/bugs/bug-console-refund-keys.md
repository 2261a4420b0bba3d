# Three holes in the console's refund keys

**Found by** a model tester, in Chromium ([the finds](../../experiments/finds/actions-again/REPORT.md)), in the fix for [a refund that was paid twice](bug-go-back-hides-a-refund.md). That fix caused the second and third.

| How it showed | Cause | Fix |
|---|---|---|
| $10 stalled, a storefront refunded $3, and the $10 was entered again. $23 was paid | Any new refund changes the key | The key [leaves out storefronts' refunds](#after-a-reload-or-in-another-tab) |
| A tab was refused $100, another refunded $10, and the first then asked for $10. Its dialog closed as after a success, and one refund was paid | After any earlier press, a repeat was taken for the dialog's own | Only a press whose outcome is in doubt counts |
| A dialog said "Only that one is paid" of a refund that had failed | The sentence did not depend on the status | It now says only that no second one was made |

**Tests.** In `console.test.js`: "a refund on its way is paid once, though a storefront's refund comes before it is entered again" and "a refund that another tab's has displaced says so". Both failed before the fix.

## After a reload, or in another tab

At first the page kept an unanswered refund's key in its memory. So the first bug remained after a reload, or in another tab.
We thought that the key could not leave out storefronts' refunds, since an order does not say who made each, and a refund's id is a digest of its key. But a page can compute that digest for its own keys.

| Option | Outcome |
|---|---|
| Keep the unanswered key in the browser's storage | Not built. Another node's console is another origin |
| A condition on the order's refunds in the request | Not built. It is new API |
| Send numbered keys in turn, until one is no repeat | Not built. It takes a request for each earlier refund, and a repeat does not say whether the dialog showed it |
| **Number the keys, and find the used ones by their ids** | Taken. It stores nothing, and replaces the page's memory |

**Fix.** The key is `console-refund-N`, where N follows the highest whose id the order shows. Neither a storefront's refund, nor a restore that reorders refunds or loses an earlier one, changes it.

**Cost.** The page repeats how a node derives that id, and needs its own MD5 for it. If the two ever differed, a second refund from the console would be taken for a repeat, and `console.test.js` would fail.

**Tests.** "a refund on its way is paid once after a storefront's refund and a reload" was an expected failure. It and its twin on another node paid $23 before the fix, and pay $13 now. `logic.test.js` checks the digest and gaps in the numbers. `tabs.mjs` and `restore.py` of the finds held in one run each.

The console of 0.4.0 makes a key for each dialog, so this holds for pages that an upgraded node has served.
