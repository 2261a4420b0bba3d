# Damage to `layout` or `cluster` stopped every start

**Found by** an independent model tester of storage. A flipped bit read as another node's folder, or as text that isn't UTF-8.

**Cause.** The files had no checksum, so damage could not be told from a mistake in the options.

**Fix.** `SmallFile` adds one, and a file that fails it or can't be read counts as missing and is written afresh. The cluster's id, which guards against
another cluster's folder, is kept twice. A real mismatch now exits with 2, as the manual said, and not with 1 and a restart every 2 s.

**Test.** `LayoutFileTest.damageToAnyByteOfAFileIsMended`. It found that a damaged line end made the new format pass for the old one, which has no checksum.
