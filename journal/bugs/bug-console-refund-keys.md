# Three holes in the console's refund keys

**Found by** a model tester, in Chromium ([the finds](../../experiments/finds/actions-again/REPORT.md)), in the fix for [a refund that was paid twice](bug-go-back-hides-a-refund.md). That fix caused the second and third.

| How it showed | Cause | Fix |
|---|---|---|
| $10 stalled, a storefront refunded $3, and the $10 was entered again. $23 was paid | Any new refund changes the key | The page keeps an unanswered refund's key until a refund of that amount shows |
| A tab was refused $100, another refunded $10, and the first then asked for $10. Its dialog closed as after a success, and one refund was paid | After any earlier press, a repeat was taken for the dialog's own | Only a press whose outcome is in doubt counts |
| A dialog said "Only that one is paid" of a refund that had failed | The sentence did not depend on the status | It now says only that no second one was made |

**Tests.** In `console.test.js`: "a refund on its way is paid once, though a storefront's refund comes before it is entered again" and "a refund that another tab's has displaced says so". Both failed before the fix.

## What is left

The first bug remains if the page is also reloaded, or the refund is entered again in another tab. The key could leave out storefronts' refunds, but an order does not say who made each, and a refund's id is a digest of its key.
A condition on the order's refunds in the request would close the gap, but is new API. Neither was tried.
