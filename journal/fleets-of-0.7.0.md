# Release 0.7.0 on separate machines

## The questions

[The last fleet](fleets-of-0.6.0.md) turned 520,395 orders away while it drained a backlog, and one machine does not repeat that even with most of its cores taken. So these are left for separate machines:

1. Why does a fleet of twelve one-core nodes refuse orders in a drain? Which nodes do, and where does their time go?
2. After the work on overload, ticks and drains, do twelve such machines place every order of the brief's sale and hold its limits, through a loss of power and through 90 s without payment?
3. If they don't, how many do?
