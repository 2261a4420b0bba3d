# A split gave one half more than the whole allowance

Seed 8716702 had four orders pending under a backlog limit of three.

A split lets the half with more orders borrow allowance from the other. It counted orders as admission does, by the greater of those that are pending and those that still owe a capture. But the second number is not bounded by the allowance.
A shard with an allowance of 2 had three such orders, all in its upper half. So the child got 3 and the parent −1. The sum was right, but a negative allowance holds nobody back, and the child filled its 3 with new orders once the captures were done.

The first fix went by moving orders. Seed 8790017 then failed in the same way, because those include replayed orders, and an operator can replay one in a full shard. The child had three pending and one replaying, and got 4 of a limit of 3.

A split now goes only by pending orders, which admission does keep within the allowance. A half that is full of others borrows in the usual way. `BacklogDivisionTest` has both cases.
