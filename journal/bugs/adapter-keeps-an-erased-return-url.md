# The Stripe adapter kept an erased return_url (B26)

**Found by** a model tester.

**How it showed.** After a customer's erasure, `keys.plan` still had the order's `return_url`, in the authorization and in its void.

**Cause.** A confirmation in doubt is sent again from its plan, and no plan was ever changed.

**Fix.** The library blanks that field when the key is decided or closed, and in all of an order's keys when the note of its erasure comes. The first start of this release blanks it in the keys that earlier releases have ended.

**Tests.** `StripeShopperTest.theReturnUrlIsKeptOnlyWhileItsCallIsInDoubtAndNotPastAnErasure`, and `DeclarationTest.theTablesOfAnEarlierReleaseKeepTheirCallsTakeMemosAndLoseReturnUrls`.

**Cost.** That first start reads the table `keys` once, and must be made as the tables' owner.
