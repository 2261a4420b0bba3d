# Rehearsing the sale on three machines

## The question

On pinned cores of one machine, three nodes hold the sale's limits through a step from 750 to 6,250 orders/s, which is the sale's load for each node.
Loopback has no cost for packets, no stolen time and no uneven processors. Do the syncs off the loop, the measure of load and the moves of leaders
still hold the limits where those exist, and where does a core go there? Only separate machines can say, and three are the fewest.
