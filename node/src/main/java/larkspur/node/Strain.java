package larkspur.node;

import java.util.function.BooleanSupplier;

/**
 * What makes a node turn new orders away. Both are asked on the loop.
 *
 * @param shortOfDisk it has little more room than open orders and compaction need to finish
 */
public record Strain(BooleanSupplier overloaded, BooleanSupplier shortOfDisk) {}
