# Bug 16: a simulator forgot its rows from the fifth restart on

**Found by** an independent model tester who checked a record of clients' requests against every promise. One cancelled order in it kept
its reservation, just after the warehouse's fifth restart.

**How it showed.** A capture of a live hold got `no_hold`, a void got `nothing`, and a look-up found no verdicts or halted the simulator.
The whole ledger still listed every call, so the pipeline looked guilty.

**Cause.** `RocksStore.get` used the value that RocksDB's `keyMayExist` hands back. Each start writes one file, and four are merged into a file
whose index a start does not load. For a row in that file the call says "maybe" and hands back an empty array where we expected null.
An empty array parses as a record with nothing in it.

**Fix.** Only the "no" of `keyMayExist` is believed. After a "maybe" the row is read. No other code uses that call.

**Test.** `RocksStoreTest.everyRowOutlastsEveryRestart` opens a real store twelve times. Without the fix it fails for both tables that are read by key.

**Cost.** A second call into RocksDB for a key that exists. Not measured; nearly every call brings a new key.

**Why it was missed.** The simulators' tests of restarts ran on the store in memory, and those on real processes restarted once.
