# A new key was refused as expired

**Found by** a model tester (B39).

**Cause.** Release 0.5.0 archived some orders without their key's digest, and such an order matched every key that was searched for.

**Fix.** A key that is dated after such an order matches only if it comes with the same basket.

**What is left.** A second purchase of the same basket is still refused, while keys are searched for. Nothing tells it from a repeat whose clock was fast, and the manual allows a clock an hour. The tester proposed a small margin, and the earlier test asked for it, but that would turn such a repeat into a second order. The tester's script buys the same basket, so by reading it still fails.

**Tests.** `KeySearchesTest`.
