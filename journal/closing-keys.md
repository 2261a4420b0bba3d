# Close a key in doubt, instead of sending it again

## The problem

After a timeout, a 500, an unreadable answer or a change of leader, a call may have executed, may never execute, or may be
about to. The first design said: look the order up, adopt what is there, and otherwise send the same key again; close the
key only when it repeats a saved error.

Writing out the cases showed three ways for that to execute twice, all because providers forget keys:

1. The look-up finds nothing, the first request then arrives, its key is forgotten, and the repeat executes.
2. The repeat executes, its key is forgotten, and the first request arrives after that.
3. A leader is frozen between deciding to send and the system call. Its successor finishes the order. It wakes a day later
   and sends the key.

"Keys must outlast any call in flight" assumes all three away. Checking a call's age just before sending narrows the third
but can't close it, since the freeze can come after the check.

## Options

These were compared by argument. Only the second was built.

| | Requests after a lost call | After a lost reply | Extra commits | Depends on key lifetime | Paths in the code |
|---|---|---|---|---|---|
| Look up, same key; close on a saved error | 2 | 1 | 0 | Yes | 2, and telling a saved 500 from a passing one |
| Always close, then a new key | 2 | 1 | 1 | No | 1 |

## The choice

Always close. The provider must offer closing anyway, for saved errors. It costs one more commit on a path that is already a
second or more late, and a closed key is a fence: the three cases above all end in `blocked`.

The doubt is one stored bit. It is set in the entry that must commit before a request leaves, and cleared only by a definite
refusal or a new key. A task that waited behind a closed gate never has it, so after a long outage almost every stuck order
can say `hold: none` at once, and a new leader looks up only what was in flight, not the backlog.

The price: a provider that always executes later than the time-out and the back-off together never completes an order, since
each key is closed first. The budget then runs out and the order is stuck, honestly.

## Wrong guess

That every step should reverse a call in doubt when it parks, as payment does. For shipping, that would unbook and then book
again on replay: two bookings executed for one order, which the promises forbid outright. So the warehouse's calls stay in
doubt while parked, and a replay adopts them.
