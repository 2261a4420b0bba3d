# Nothing was deleted from a store that wants Content-MD5

**Found by** a model tester, on real processes (K77).

**How it showed.** On MinIO of December 2024 an erased address stayed, and no backup expired. `status` said only "the store answered 400".

**Cause.** The client signs a batch of deletions with a CRC-32, which that store doesn't know. The error's code was hidden because it has a digit. No check of a new store tried a deletion.

**Fix.** The client adds `Content-MD5`, the code is shown, and `settings archive=` first writes, reads, lists and deletes a file.

**Test.** `S3ObjectStoreTest.aDeletionHasTheDigestThatOlderStoresNeed` and `StoreProbeTest`. The case passes on real nodes. On that very MinIO, 30 erased addresses left the bucket within a minute.

**Cost.** A read-only place can no longer be named as the archive.
