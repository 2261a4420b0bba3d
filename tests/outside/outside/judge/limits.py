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
LEAST_MARGIN_S, MOST_MARGIN_S = 3, 3600  # a tenth of a hold's life is left unused, within these bounds
DATE_ERROR_S = 2  # the provider's clock is read from a header that has whole seconds
BACKUP_LAG_S = 2  # the most that a restore from the continuous backup may forget
NOTE_WAIT_S = 2  # after which a cancellation that no provider has noted gets 503
RETURN_S = 12  # for a gate to open once its provider is back, or a call that hangs to time out
