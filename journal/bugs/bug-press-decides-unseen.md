# A second click or Enter charged a card unseen

**Found by** a model tester, in Chromium (B9).

**How it showed.** A double click on "Confirm payment" or "Use another card" answered the dialog that it opened, and a fast one opened two. Enter in an amendment charged a total that was never shown, and so did one click on "Send me the rest".

**Cause.** `deliberate.js` guarded only the buttons that had asked for it, and only against the pointer. The bank's buttons came later, and did not ask. It also waited for a first press in its own page, and never heard one in the frame.

**Fix.** The guard covers every button, unless that is marked `harmless`. A button takes no press just after it has appeared or changed its words, no click just after it has moved, and never the second click of a series or a held key. Enter in a field only moves the focus to the button.
The buttons of a refund and an amendment name the amount, so a new amount is new words. The short basket shows its price, and asks first. The shop opens one dialog at a time.

**Tests.** In `decisions.test.js`, "a second click answers neither the bank nor the card form" in three windows, "a button that knows nothing of the rule takes no hasty press" and "Enter in an amendment shows its new total and charges nothing". In `shop.test.js`, "a shopper takes what is in stock". They stop the clock of animations, so they are not timed.

**Cost.** A press within 0.7 s of such a change must be repeated. A form takes two presses of Enter.
