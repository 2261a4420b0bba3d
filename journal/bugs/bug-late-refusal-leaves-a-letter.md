# A charged order kept the dead letter of a void that had been made

**Found by** an independent model tester, by reading. It was then reproduced on the services' rules, and has not been shown on real processes.

**How it showed.** With `--service-nodes`, the news that a void had been refused crossed the replay that sent the void again. The order was charged and kept the letter. Dismissing that would change `hold` to `unknown` under the same version.

**Cause.** Only a replay, a cancellation or a dismissal removed a letter.

**Fix.** Payment's news comes in order and ends with the capture, so the capture removes payment's letter of a refusal.

**Test.** `IntakeTest.aCaptureClearsTheLetterOfAVoidThatHasBeenMadeSince`.

**Cost.** None.
