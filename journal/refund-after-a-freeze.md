# A refund after a freeze

Stripe may forget an idempotency key after 24 hours, and partial refunds add up. The adapter therefore sent a refund again only while its key was under 23 hours old. But it read that age first, and
connected and sent afterwards. A process that froze in between, for a day, sent the refund on waking, although another process had long since paid it.
Against the fake of Stripe, a refund of 300 paid out 600.

## Options

| Option | Result |
|---|---|
| Check the deadline once more, just before the request | It shortens the window. A process can still freeze after any check |
| Let only the first sender send, until it is known to be dead | Nothing tells a frozen process from a dead one. Each crash or lost request would leave a refund to an operator, who would be in the same race |
| A lease or a lock in PostgreSQL | Stripe doesn't check it, so its holder can send after it has lapsed |
| Have Stripe refuse a late request | Creating a refund takes no deadline and no condition. Only the charge's total bounds it |
| Find the duplicate afterwards | Stripe cancels only a refund that awaits the customer's action, so the money has gone |
| Connect, then check, then send on that connection only (chosen) | A freeze before the check fails the check. A freeze after it outlasts the connection |

The connection serves as a lease that Stripe does enforce, since its servers close a connection whose client is silent. `ConnectFirstClient` sends the headers, runs the check, and then writes the body.
The JDK keeps no copy of a streamed body, so it can't resend one on a new connection. Stripe's own client buffers the body and connects last, which is why it could not be used.

## Whose clock

The first design checked the age in PostgreSQL. But a suspended machine may wake with its clock a day behind, and the database may be on that machine. The deadline is now 23 hours after the `Date`
of the list that the call read while preparing, and the check reads the list again for a new `Date`. Only Stripe's clock counts, which is the one that expires the key. It costs one more read for each refund.

With the check moved before the connection, the two tests that freeze a process after its last check pay 600 again.

## What no design removes

The argument needs a request to execute within an hour of its check, or never. Suppose that Stripe could hold one for longer. A sender that has had no answer can't tell that case from a lost request,
since Stripe lists the refund in neither. If it never sends again, the lost refund is never paid. If it does, and the held request runs a day later, the refund is paid twice. Only the receiver can
tell the two apart, and it has forgotten the key. The adapter first chose to send again, and [now does not](bugs/bug-late-refund-is-paid-twice.md).

We found no published limit on how long Stripe waits for a body. Its maintainers describe connections that [die while a process is frozen](https://github.com/stripe/stripe-node/issues/1040),
and [server time-outs well under 80 s](https://github.com/stripe/stripe-node/pull/807). None of this has been run against Stripe itself.
