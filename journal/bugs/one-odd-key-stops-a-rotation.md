# B22: one odd key in a key set stopped a rotation

**Found by** a model tester, after public reports of other products.

**How it showed.** A set with a new signing key and an encryption key on a Brainpool curve was refused as "must be a JWK Set". The withdrawn key's tokens went on working.

**Cause.** The library parsed the whole set, and refused it for a flaw in any part of any key.

**Fix.** Each key is parsed alone, from only the parts that check a signature, and one that is of no use is skipped. The same strictness matched a token's certificate thumbprint against the key, so a key is now chosen by its id and algorithm alone.

**Tests.** `StaffTest.anOddKeyStopsNoRotation` and `aHeaderIsJudgedByThePartsThatMatter`.

**Cost.** The stored text no longer has the keys' certificates, so the first refresh after the upgrade counts as one change of the setting.

**What the fix broke.** A model tester gave a public key with `"d": null`, as serializers write absent parts, and the set was refused as private. A part that is null now counts as absent, and `anOddKeyStopsNoRotation` has such a key.
