# `/cancel` ignored its body

K97, found by a model tester in release 0.4.0.

**How it showed.** A body with `dry_run` or one line got 202, and the whole order was cancelled.

**Cause.** Only the routes that take fields looked at the body. A dismissal, a job's stop, `drain`, `resume` and `gone` ignored theirs too.

**Fix.** `HttpApi` refuses any body with fields that its route has not read, so a new route is safe by default. `{}` is still taken. The first version also refused the orders that an overloaded node sheds unread, with 400 in place of 503, which `PlacingTest` caught.

**Test.** `RoutesTest.noRouteIgnoresABody`.

**Cost.** One test of a flag for each request.
