# Acting only on the dead letters that an operator has seen

**The problems.** A replay or a dismissal acts on a whole order. Two races followed from that, and both were known from reading the code and had tests that were expected to fail.

1. [A letter that was filed while the request was on its way](bugs/bug-letter-id-acts-on-other-letters.md) was acted on too. A replay could so charge a failed capture that nobody had seen.
2. [The event of a refusal could cross a replay](bugs/outdated-letter-is-dismissed.md), which had sent the undo again. The letter was then dismissed with 202 while the undo went on.

## The request names its letters

Each letter already had a number, for the previews of bulk jobs. The API now shows it, and a request may list the numbers that its sender saw. The shard refuses it if the order has any other letter.

| Choice | Other option | Why not |
|---|---|---|
| Refuse only a letter that is not listed | Demand exactly the listed set | Two operators who replay the same order would get 409 for no harm |
| A letter gets a new number when a refusal merges into it | Keep the number | A step has one letter for each order. A letter for a poison event can come to stand for a failed capture, and its replay then charges the card. We found this only while writing the test |
| Numbers are shown from cluster version 6 | At once | A leader of 0.5.0 would skip the unknown field, and act without the check |

The refusal is one whose cause can pass, so it goes through the fence of [refusals that stand](refusals-that-stand.md).

## The step confirms a refusal

| Option | Verdict |
|---|---|
| A replay retries a refusal only if intake has heard of it | Exact for replays. But a step also retries a refused void by itself when the order ends, and hears of the end from other steps |
| Both sides count the messages that cause a retry | Exact, but it adds a field to the order's three encodings and to each step's state |
| A dismissal first freezes the call, and fails if it was sent again | Exact. It needs a pending change that can be withdrawn, and a bulk job would have to wait for each order |
| **Intake asks when it files the letter** | Built. The letter can't be dismissed until the step says that the undo is still refused |

The question travels behind everything that intake sent before it, and whatever intake sends later to retry the undo also removes the letter. So a confirmed letter is never outdated. The step keeps no new state, and the flag lies in the letter's row.
Our first design had no number in the question. That is wrong: an answer about a letter that a replay has removed would confirm the next letter, while that replay's call is under way.

Two more paths could send the undo behind a confirmed letter. A second event that ends the order, as when a cancellation follows a rejection, retried it; the step now announces the refusal again instead. A replay that the step is still retrying as poison could be overtaken by the question; the step then does not answer.

**Cost.** Two events for each refused undo, in the same Raft entry if the services share a group. An ordinary order pays nothing. With services on separate nodes, a dismissal in the first milliseconds of a letter gets 409.

**Tests.** `UnseenLettersTest` and `ResolutionTest`.

## A replay with a new card that is parked

Such a replay is answered only once its charge has ended. If the new capture was parked with no known outcome, the order read `charging` for good, and every repeat got a 503 that said it would go on by itself. The wait now also ends when payment has a dead letter for the order.
