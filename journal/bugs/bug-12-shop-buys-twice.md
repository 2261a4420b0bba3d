# The demo shop bought twice, and showed the wrong order's money

**Found by** an independent model tester who used the pages in Chromium at human speed.

| How it showed | Cause | Fix |
|---|---|---|
| A held Enter on "Start a new order" bought the last basket again | The focus went to the live order button, over a full basket | The basket is emptied, and the focus goes to the heading |
| Two tabs bought one basket twice | Each tab had its own key, saved only at the first change | One checkout in `localStorage`, saved at once and read at each use |
| "You have not been charged" in view, with the charged order above it | The browser's scroll anchoring kept the old card in place | The page scrolls to a new order |
| "Order placed." beside a basket that was never ordered | The basket could change while its order was undecided | It is locked until there is a decision |
| "You have not been charged" while the node was frozen | The sentence spoke of the present, from a reading of the past | An open order gives the time of its reading |
| The browser's error page for a minute after the nodes were back | The shop named a dead node, and can't see into a frame of another origin | No node is named while none answers. The page reports that it has loaded, and is loaded again until it does |
| "We can't reach the shop" on a healthy cluster | Chromium queues identical GETs behind its cache lock, for 20 s | `cache: "no-store"` |
| Open orders went behind "Show older orders" when a node died | The next node's page started afresh | It lists as many as before, and goes on while the last one is open |
| A name of spaces gave the API's text, and then doubt | Every failure left the checkout as "sent" | A refusal opens it again, in plain words |

Also mended: the page no longer scrolls under a double tap, survives a failed `/api/products`, keeps the focus, and fits its steps' labels.

**A wrong turn.** For the frozen node I first meant to poll every second or two. That only shortens the time for which the sentence is false, and
multiplies the reads of a sale's shoppers during an outage. Saying when the order was read is always true, and costs nothing.

**A bug of the fix**, found by CI. The scroll that I had put off by 700 ms could come between a finger's touch and its lifting, so a tap on "Start a new order" was lost.
A touch now calls the scroll off.

**Another**, found by an independent model tester who attacked the fix. The key now outlived the guest's cookie, and a key counts only for its customer, so "it won't be placed twice" could be false.
The checkout remembers its guest. Under another it is emptied, and says that the last order may have been placed.

**Tests.** `tests/pages/shop.test.js`. Against the previous release every case but the first failed. Playwright's routing turns the browser's cache off, which
would hide the cache lock, so that case uses a small server of its own.

**Cost.** The shop needs `localStorage`. A shopper must fill the basket again for each order.
