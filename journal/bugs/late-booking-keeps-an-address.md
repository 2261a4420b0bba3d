# A late booking kept an erased address

**Found by** a model tester.

**How it showed.** The warehouse took 28 s to check an address. The nodes closed that key, booked and dispatched under the next, and erased the customer. The slow call then stored its job, and the address stayed in the table `jobs` for good.

**Cause.** The library stored a job before it knew whether the job's key was still open. A booking that the guard blocked left its job too.

**Fix.** A job is stored only while its key is open, under a lock on that key, and is deleted in the transaction that closes the key. The first start of this release deletes the jobs of keys that are closed already.

**Test.** `KeptJobsTest.aBookingThatIsClosedOrBlockedLeavesNoAddress`.

**Cost.** One more statement for each key that is closed.
