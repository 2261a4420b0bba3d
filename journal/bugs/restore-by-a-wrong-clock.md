# `restore --before` went by wrong clocks in silence

**Found by** the simulation (seed 1082010072011), and shown on real processes by two model testers (B11).

**How it showed.** Both adapters, or the nodes and one adapter, shared a clock that was 20 s ahead. In one run the restored cluster lacked 16 of the 35 orders from before the given time, and the times that `restore` printed looked right. One wrong clock was enough if an adapter sent no `Date`.

**Cause.** A segment had only the middle of three clocks. The node saw that they disagreed, and did not record it. An answer without a date counted as a confirmation.

**Fix.** Each segment records how far the slowest and the fastest clock were from its time. `restore` refuses unless every clock puts the cut within 2 s of the given time, or if no provider confirmed the node's clock. The new option `--trust-clocks` overrules that. `--skip-damaged` no longer does, since it also skips real damage.

The first patch only printed a warning, which a script doesn't read. Stopping in `recover` was the next idea. But the doubt is known in `restore`, and a closed shard shows the operator nothing that helps to settle it. So `restore` stops, before any folder is replaced, and `recover` never meets a state that the operator has not accepted.

**Tests.** `OutvotedClockTest`.

**Cost.** One wrong clock of three still gives the right state, but now needs the option, because its records are the same as those of two wrong clocks.

**What is left.** Nothing shows three clocks that are wrong alike for a whole term. Segments of 0.6.0 have no record of the other clocks.
