package larkspur.node;

import static java.util.Map.entry;

import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.config.MeterFilter;
import java.util.Map;

/** Gives the metrics that are registered by their name alone their help text. */
final class MetricHelp implements MeterFilter {
    private static final Map<String, String> BY_NAME = Map.ofEntries(
            entry("larkspur.archive.failures", "Reads and writes of the archive that have failed"),
            entry("larkspur.archive.orders", "Orders that this node has moved to the archive"),
            entry("larkspur.archive.usable", "1 while this node can use the archive"),
            entry("larkspur.backlog.limit", "The shard's share of the limit on unsettled orders"),
            entry("larkspur.backlog.orders", "Orders that are moving, stuck, or finishing a capture or void"),
            entry("larkspur.backup.failing", "1 if the backup has failed in the last minute"),
            entry("larkspur.backup.groups.without.base", "Groups whose latest entries cannot be restored yet"),
            entry("larkspur.backup.lag.seconds", "How much a restore would lose of the groups that this node leads"),
            entry("larkspur.backup.on", "1 if the cluster has a backup"),
            entry("larkspur.dead.letters", "Work that waits for an operator"),
            entry("larkspur.feed.backlog.events", "Events that wait to be sent"),
            entry("larkspur.feed.lag.seconds", "The age of the oldest event that waits"),
            entry("larkspur.feed.on", "1 if the shard keeps events for the feed"),
            entry("larkspur.fences.awaited", "Fences that a provider has not taken yet"),
            entry("larkspur.fences.lost", "Fences that a provider has lost"),
            entry("larkspur.gate.calls.in.flight", "Open calls to the provider"),
            entry("larkspur.gate.calls.per.second", "The rate of calls that this node allows itself, or +Inf"),
            entry("larkspur.gate.operations.down", "Operations of the provider that are failing"),
            entry("larkspur.gate.recent.calls", "Calls to the provider in the last 90 s"),
            entry("larkspur.gate.recent.failures", "Those of them that have failed"),
            entry("larkspur.groups.closed", "Groups that have closed, and need an operator"),
            entry("larkspur.index.cache.bytes", "Memory that holds the indexes of the stored files"),
            entry("larkspur.index.cache.misses", "Blocks of an index that had to be read from disk"),
            entry("larkspur.loop.busy.ratio", "The share of the time in which the node's main thread works"),
            entry("larkspur.loop.lag.seconds", "How long the node usually holds a request up"),
            entry("larkspur.oldest.pending.seconds", "The longest wait of a pending order"),
            entry("larkspur.orders.accepted", "Orders that were accepted, without repeated requests"),
            entry("larkspur.orders.setbacks", "Orders that were rejected, cancelled or became stuck, by reason"),
            entry("larkspur.orders.settled", "Orders that have become final"),
            entry(
                    "larkspur.purge.age.ratio",
                    "How long erased data may have stayed in the files, as a share of erase-within"),
            entry("larkspur.replicas.leaderless", "Replicas on this node that know of no leader"),
            entry("larkspur.replicas.unready", "Replicas on this node that do not vote yet"),
            entry("larkspur.retry.budget.seconds", "How long a step may fail before its order is stuck"),
            entry("larkspur.settings.number", "The number of the cluster's settings that this node goes by"),
            entry("larkspur.storage.full", "1 while the shard refuses orders for want of disk"));

    @Override
    public Meter.Id map(Meter.Id id) {
        String help = BY_NAME.get(id.getName());
        return help == null
                ? id
                : new Meter.Id(id.getName(), Tags.of(id.getTags()), id.getBaseUnit(), help, id.getType());
    }
}
