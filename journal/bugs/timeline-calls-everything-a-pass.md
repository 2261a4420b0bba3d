# The console's timeline called cards and amendments passes

**Found by** a model tester, in Chromium (B77).

**How it showed.** An order that was paid with its third card read "Pass asked for: payment" twice, and had no decline. An amendment read "Pass asked for: grace", and so did a pass that still awaited its note.

**Cause.** The API records all of them as the action `pass`, and the timeline printed only that verb.

**Fix.** The timeline reads the action together with the order's waits. A pass of `payment` is another card. The latest time that payment needed its shopper is an entry, with the decline's code. A pass says if it is not in effect yet, or never took effect.
A pass is called an amendment if the order is amended and no other pass can have done that, or if it ends a shortage. Otherwise each pass that can have done it says "perhaps with an amendment".

A field on each wait would be exact. It was not added, since an order stores only the place of its last amendment, so that would be a new stored format and a new field of the API.

**Tests.** The last two of `decisions.test.js`, and "a pass in an outage reads as recorded" in `console.test.js`. All three fail without the fix.

**What is left.** Only the latest decline has its code, and the view **Actions** calls all three a pass.
