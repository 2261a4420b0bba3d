# A cluster of one node starts without its last segment

**Found by** a model tester of the core, by reading. We reproduced it in the simulated cluster before the fix.

**How it showed.** With its newest segment deleted, a lone node started and had lost every write since the segment before. That lasts until a checkpoint has covered them, up to a minute.

**Cause.** Only a later segment vouched for an earlier one, so nothing vouched for the last. A file that was cut short looked like a torn write, and an empty `log/` like a first start.

**Fix.** A full segment ends with a frame that says that the log goes on, and how large the next file is. A segment's first frame has its own file's size. A new log gets a frame before any store
gets a folder, so stores beside a blank log mean a loss. A store with no peer refuses to start on any of these, and changes nothing, so it starts once the file is back.

**Tests.** `DamagedCopiesTest.aLoneReplicaRefusesToStartWithoutItsLastSegmentUntilThatIsPutBack`, and `SharedLogTest.reportsAMissingLastSegment` and `reportsALastSegmentThatIsCutShort`.

**Cost.** One more sync for each segment of 32 MiB. Wrong bytes in the very last frame of a lone node's log still can't be told from a torn write.
