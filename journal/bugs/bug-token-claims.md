# A token's other claims were not ignored

**Found by** an independent model tester of the API's edge.

**How it showed.** A token with `"jti": 17` or `"iss": 42` got 401 "must be a well-formed JWT", though the manual says that other claims are ignored.
An `exp` of 2^61 seconds from now, or an `nbf` of 1e300, was accepted.

**Cause.** Nimbus checks the type of every registered claim, and multiplies seconds by 1,000 with no check for overflow.

**Fix.** Only `sub`, `aud`, `exp` and `nbf` are given to it, after a check of the times' range. A refusal names the claim.

**Tests.** `TokensTest.otherClaimsAreIgnoredWhateverTheirType` and `aTimeThatIsNoTimeIsRefusedByName`. Both failed before the fix. There is no cost.
