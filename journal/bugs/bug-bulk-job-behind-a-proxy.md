# A bulk command failed behind a proxy while its job ran

**Found by** a model that was reading the code, and then shown on real processes.

**How it showed.** A proxy passed the start of a job on and answered 504. `dead-letters cancel` exited 1 with only that status, and the job existed.

**Cause.** `Api` took only a 503 for undecided, and no failure said whether a try might have arrived. A time-out or a broken connection had the same gap, and so had the commands for one order, for a stop and for nodes. The console had none.

**Fix.** A 502 or 504 is repeated under the same `Idempotency-Key`, as a 503 is. If the command fails after any try whose answer was lost, it says that the job may be running, or that the request may have been carried out.
On real processes one 504 then gave one job and exit code 0, and 504s to the end gave one job and the warning.

**The fix was short.** An independent model tester had a node answer 503 and then stop. The command said only that no node answers, while its job cancelled orders. A node's own 503 now counts as doubt too.

**Test.** `ApiTest`.

**Cost.** A command behind a proxy that has no node takes 15 s to fail.
