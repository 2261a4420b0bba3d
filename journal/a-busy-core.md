# Holding the limits on a busy core

## The problem

Three one-core nodes of release 0.5.0 held 12,000 to 15,000 `flash` orders a second. Latency gave out when the loops were little more than half busy, long before the CPU did.
