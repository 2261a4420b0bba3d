# A UUIDv7 from a fast clock made a second order

K66, found by a model tester in release 0.4.0.

**How it showed.** With `archive-after` at 2 s and `key-window` at 5 s, a key that was dated ten minutes ahead made three orders.

**Cause.** An unknown key is refused only if it looks older than the window. This one was dropped while it still looked new.

**Fix.** A key is kept longer by as much as it is dated ahead, up to the allowed hour. Refusing every unknown key within that hour would have closed the shop.

**Test.** `ClientKeysTest.aKeyFromAFastClockMakesOneOrderUnderAShortWindow`.

**Cost.** A new order whose key is a UUIDv7 has that key matched and parsed. No row grows.
