# The repeat of a pass was refused once a restore had lost its order's basket

**Found by** a model tester, on real processes.

**How it showed.** A pass got 202. After a restore to before its order, the order came back without its basket and was cancelled. The repeat of the pass got 409 `wait_closed`, although the provider had its note.

**Cause.** The waits are part of the basket, and a note named its wait only by its place among them.

**Fix.** The note's memo has the wait's name, and a lost order keeps the names that its notes give.

**Cost.** Up to 34 bytes in each such note. A note that 0.6.0 wrote has no name, so the repeat of that pass is still refused.

**Test.** `WrongAfterARestoreTest.theRepeatOfAPassGetsItsFirstAnswerThoughTheOrdersWaitsAreLost`. The script is `pass_of_a_lost_order.py` in `experiments/finds/0.7.0/record`.
