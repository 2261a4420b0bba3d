# After `restore --before`, the undone history vouched for new orders

**Found by** a model tester, who was trying to break the fix of B2. Release 0.6.0 has it too.

**How it showed.** A cluster was restored to an earlier time with `--open-early`, and accepted ten orders before it could write a base. Its nodes exited with 0, and a restore lacked all ten.

**Cause.** A node that has handed a shard over compares its log's index with that of the store's latest state. That state was the end of the undone history, whose log was longer.

**Fix.** A state of an earlier timeline counts for nothing there.

**Test.** `NewShardTest.aNodeThatHandsOverARestoredShardBeforeItsNewBaseStopsWithAnError`.

**Cost.** None.
