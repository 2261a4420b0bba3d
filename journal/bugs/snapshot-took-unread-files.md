# A snapshot took sealed files that nobody had checked

**Found by** a model tester, in release 0.6.0.

**How it showed.** A new replica counted as ready with damaged files. Some were its own spare files, and one came from a second source in the middle of the file. No order was lost.

**Cause.** Spare files were reused if their size was right. A source checked a file against its name only when it was asked for the first byte.

**Fix.** Spare files are read through before they are reused. A source checks a file before the first chunk that it sends of it, wherever that begins.

**Tests.** `SealedReplicasTest.oneOfThoseThatIsDamagedIsFetched` and `aFileThatIsResumedHalfwayIsCheckedAgain`.

**Cost.** A returning node reads its spare files once.
