# Release 0.6.0 on separate machines

## The questions

[The earlier fleets](where-the-time-goes.md) ran builds that have since changed, and their largest run did not count. One machine has neither stolen time, real packets nor zones, and can't carry these rates beside the load. So these are left for separate machines:

1. Does the release hold the brief's sale on twelve one-core machines, through a loss of power and through 90 s without payment? The earlier builds turned orders away where release 0.5.0 queued them. Has admission been mended?
2. Do twelve machines of eight cores carry 100,000 orders a second with TLS, a backup, an archive and old orders, also while one of three zones is cut off for ten minutes?
