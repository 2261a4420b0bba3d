package larkspur.directory;

import java.time.Duration;
import java.time.InstantSource;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import larkspur.directory.v1.Profile;
import larkspur.platform.Disk;
import larkspur.platform.Loop;
import larkspur.platform.Network;
import larkspur.platform.v1.Release;

/**
 * One node, as its part of the directory needs to know it.
 *
 * @param shortOfDisk while it is, it is given no more replicas
 * @param repairAfter how long another node may be silent, should this one lead the directory
 */
public record LocalNode(
        int node,
        Profile profile,
        Release release,
        Loop loop,
        InstantSource clock,
        Network network,
        RandomGenerator random,
        Disk disk,
        BooleanSupplier shortOfDisk,
        Supplier<Duration> repairAfter) {}
