package larkspur.node;

import java.util.function.BooleanSupplier;

/**
 * What makes a node turn new orders away, or archive sooner. All are asked on the loop.
 *
 * @param floorPerSecond the orders that it takes however overloaded it is
 * @param shortOfDisk it has little more room than open orders and compaction need to finish
 * @param diskFilling it will be short unless orders leave
 */
public record LoadSignals(int floorPerSecond, BooleanSupplier shortOfDisk, BooleanSupplier diskFilling) {}
