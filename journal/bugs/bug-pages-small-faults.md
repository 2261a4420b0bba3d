# Smaller faults of the console and the shop

**Found by** a model tester, in Chromium (B77).

**How they showed, and the fixes.** Most came from features that reached the API after their page was written.

| Fault | Fix |
|---|---|
| A second card left no trace in the console | The wait shows what it needed, the decline's code, the tries left and its end |
| A pass in an outage read as an open wait, and was offered again | The wait says that its pass is recorded |
| A second reviewer's note was dropped in silence | The dialog says so |
| An open preview of dead letters looked complete | It is read again when its cause grows and it has no next page |
| A pasted id was looked for under the last customer | A customer that was not typed anew is left out |
| An expired token led to the sign-in page with no reason | The page gives the reason |
| A change of address read "It was placed for" the same total | It reads as an amendment |
| A declined second card gave no sign, and a refused challenge read as a decline | Each has its own words, and the last try is announced |
| On a phone the shop's buttons were below the frame, and on a desktop its lists were cut off | The frame is as tall as the screen, a question scrolls into view, and the lists are wider |
| At 320 by 568 the button that an order waited for was still below the frame | On the newest order it sticks to the frame's lower edge |
| After an answer to the bank, the focus was still on the page's body | The shop gives it back to the frame, and the frame to the order |

**Tests.** The last six of `console.test.js`. In `wishes.test.js`, "a card that was given in an outage", "on a small phone, the next button is in view", "on the smallest phone" and "the focus returns to the order".

**What is left.** [The timeline](timeline-calls-everything-a-pass.md) and [a job's Stop](double-click-stops-a-job.md) have their own stories. The rest would be new features: a sorted list of waits or refunds with a count, replacing the shop's declined card, offering the rest of a single line,
and names of items and earlier cards on the shopper's page, whose order has neither.
