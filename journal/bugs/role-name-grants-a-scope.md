# B19: a word in a role's name granted that scope

**Found by** a model tester.

**How it showed.** A validly signed token with `"roles": ["May operate forklifts"]` erased a customer, refunded an order and added an operator key. So did a SCIM role whose description had the word, and `"permissions": {"denied": "refund operate cancel"}`.

**Cause.** `StaffTokens` turned every entry of a claim into text, maps included, and split it at spaces. Only OAuth's `scope` is defined as a text with spaces.

**Fix.** Only a claim that is one text is split. A list's texts are taken whole, and any other value counts for nothing.

**Test.** `StaffTest.aWordInTheNameOfARoleIsNoScope`.

**Cost.** An identity provider that puts several scopes into one entry of a list no longer grants them. The manual never allowed that form.

**A later case.** A model tester sent the same role as a text, as a provider may for a person's only role, and it still granted `operate`. A text in `roles` or `permissions` is now split only if all of its words are scopes. The same test has that case.
