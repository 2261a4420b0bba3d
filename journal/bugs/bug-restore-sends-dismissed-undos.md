# A restore sent dismissed undos again

K117, found by a model tester in release 0.4.0.

**How it showed.** An operator dismissed a refused `void`, `release` and `unbook`. After a restore all three were sent again, and their dead letters were back.

**Cause.** Recovery read a dismissal's note only for a capture, and the note did not name its step. It also undid the warehouse's work whatever the stored history said.

**Fix.** A note's key names the steps, as in `dismissed7-stock`. Recovery sends no undo for a step that a note, the history or a waiting wish names, and the other undos don't wait for it.

A note of release 0.4.0 names no step. We did not guess one, since a wrong guess would leave a hold or goods for good, where a repeated undo only brings its letter back.

**Test.** The two tests of dismissed undos in `RecoveredChangesTest`, each with a backup from before the note, before its answer, and after it.

**Cost.** One new field in an event, which release 0.4.0 passes over.
