"""The thresholds of the promises that have one."""

from itertools import accumulate

STALL_LIMIT_S = 3  # an election, and another if the vote is split
WAIT_LIMIT_S = 2  # from an order's first try until its shard decides on any
UNNOTICED_S = 1  # for an accept on a shard that a fault spared
MOVING_P99_S = 0.25
SETTLING_LIMIT_S = 5  # for a healthy order among poisoned ones
STATUS_LAG_S = 3  # how far attempt, reason and stuck may trail the clock
ROUNDS_S = tuple(accumulate((1, 2, 4, 8, 16, 32, 60)))
SHORTEST_JITTER = 0.6
KEPT_SHARE = 1 / 20  # of its even share of the backlog limit, which a shard never lends
LENDING_S = 3  # for the last loans to arrive
READY_LIMIT_S = 60  # from a node's start until /readyz
MOVE_LIMIT_S = 60
TWINS_LIMIT_S = 30  # for one of two processes with one number to stop, with time for the second to start
EXPIRING_S = 3600  # a hold with more time left than this is not about to expire
