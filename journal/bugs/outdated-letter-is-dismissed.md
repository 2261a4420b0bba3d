# A dismissal of an outdated letter leaves an undo under way

**Found by** a model that read the code. It was never shown on real processes, and [is fixed](../naming-dead-letters.md).

**How it shows.** A step has a dead letter, and its undo is refused. Before intake hears of that, an operator replays the first letter, and the step sends the undo again. The refusal's news then files a letter.
Its dismissal gets 202 while the undo goes on, so goods that were put back by hand can be released too.

**Cause.** A replay of undos has no number, so intake can't tell a refusal from before it from one after it.

| Option that we first weighed | Its trouble |
|---|---|
| The dismissal withdraws the call | A request that has left can still execute |
| Count such replays | `replays` is public, and each one allows a hold. It also doesn't say which steps a replay went to |
| A replay leaves alone a refusal that intake had not heard of | A cancellation sends a refused void again too, and can cross the news in the same way |
| The step confirms a dismissal before it is noted | This would be exact. It needs a new event, and a wish that can fail, where today none is ever withdrawn |

**Test.** `UnseenLettersTest.aReleaseThatAReplayHasSentAgainCannotBeDismissed`.
