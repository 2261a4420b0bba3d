# A token with a number as its `sub` could read another customer's orders

**Found by** a model's reading of the token check, and then shown on real processes.

**How it showed.** A token that the storefront had signed with `"sub": 1.10` listed the orders of the customer `1.1`. One with `9223372036854775809` listed those of `9.223372036854776E18`.

**Cause.** Nimbus takes a number as a `sub` and writes it out as text. Whatever is not a 64-bit integer goes through a `double` first.

**Wrong guess.** That a large id wraps round to a small one. It doesn't, so only customers whose ids look like a Java `double` could be read.

**Fix.** Such a `sub` is a 401 that asks for a string. Whole numbers of 64 bits are exact, and are still accepted. The other claims that are read name no customer.

**Test.** `TokensTest.aNumberNamesACustomerOnlyIfItCanBeReadExactly`, which failed before the fix.

**Cost.** A storefront whose ids are such numbers must quote them.
