# Bug 37, in part: answers that kept an order from ever finishing

**Found by** independent model testers of a record of requests and of the connectors.

| How it showed | Cause | Fix |
|---|---|---|
| Goods were booked, and the order stuck after every replay | A tracking number of 300 bytes made the whole answer unreadable | Up to 512 bytes are kept. A longer one is left out with a warning, since a part of it would be a wrong number |
| Orders waited for ever on a time with 12 decimals | The parser takes nine | The rest is cut off. A leap second is read too |
| Two unusable look-ups five minutes apart parked a capture | The time of the first was never reset | Any other answer resets it |

Intake's count of deferrals restated those five minutes, and is now derived from them.

**Test.** `HttpProviderTest`, and `UnusableLookUpTest.twoUnusableAnswersFarApartParkNothing`, which fails without the reset.

**Cost.** A look-up that alternates between 404 and 500 is now retried for ever, as one that always gets 500 is.
