# Sealed files used up a low limit of descriptors (B62)

**Found by** a model tester, on 0.6.0.

**How it showed.** Under a hard `ulimit -n` of 1,024, a node with 912 sealed files halted with `Too many open files`. Of three nodes, the death of one stopped the other two.

**Cause.** `OpenFiles` kept up to 16,384 files open, whatever the limit. `Descriptors` shared the limit out only between callers and providers.

**Fix.** `Descriptors` gives sealed files half of what callers and providers leave: 214 of 1,024, and 2,048 of 16,384. The others are closed, and opened again when they are read.

**Test.** `SealedFileLimitsTest.moreSealedFilesAreReadThanTheProcessMayOpen`, which was expected to fail, and `DescriptorsTest`.

**Cost.** Under a limit below about 57,000 fewer files stay open, and a read of a closed one goes to another thread first. A limit that is too low for a node's logs and unsealed files still stops it.
