# Old orders never came back after the backup was mounted anew

**Found by** a model tester, with `early_restore_after_a_remount.py` in `experiments/finds/0.7.0/storage`.

**How it showed.** After `restore --open-early` the backup's mount hung, and was mounted again. The backup went on, but old orders got 503 until the nodes restarted, and `status` named no cause.

**Cause.** The backup and the archive each watch for a remount, and give up the calls that hang on the dead one. The fetching of sealed files had no such watch, so its four places stayed taken for good.

**Fix.** It has the same watch, on the place from which the cluster was restored. A call that hangs is now also named in `old_orders_away`. One that was given up may still end, so two tries never write one file at once.

**Test.** `EarlyRestoreTest.filesComeFromAStoreThatIsMountedInPlaceOfAHungOne`.

**Cost.** A fetch that takes over 20 s may be begun again. That time doubles with each new start, so a slow store gets done in the end.
