package larkspur.storage;

import java.util.ArrayDeque;
import java.util.Deque;

/** One thread's spare blocks, and whether loading them may wait for the disk. */
final class BlockPool {
    private final Deque<Block> spare = new ArrayDeque<>();

    boolean mayWait = true;

    Block take() {
        return spare.isEmpty() ? new Block(this) : spare.pop();
    }

    void giveBack(Block block) {
        spare.push(block);
    }
}
