package larkspur.simulation;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.platform.Buckets;
import larkspur.platform.ShardRange;
import larkspur.replication.GroupId;
import larkspur.replication.Store;
import larkspur.replication.v1.LogPosition;
import larkspur.simulators.Provider;
import larkspur.spi.Position;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * What the providers have heard of a cluster through its leases, read off the wire from the first copy of its disks on. It tells the judge when
 * a copy can't have passed for the cluster: if every region has heard of a write that the copy lacks, or has heard the cluster all the while.
 */
final class HeardLeases {
    static final String PATH = "/v1/leases";

    /** The length of a lease, as the manual states it. */
    private static final long LEASE_MICROS = 4_000_000;

    private record Holder(GroupId group, String region) {}

    /** A renewal that the region stored at some time between the two. */
    private record Renewal(long sentMicros, long answeredMicros, Position position) {}

    private final Plan plan;
    private final Story story;
    private final Map<Holder, List<Renewal>> renewals = new HashMap<>();

    /** By the time of each copy, a committed write of each group that was made after that copy. */
    private final SortedMap<Long, Map<GroupId, LogPosition>> laterWrites = new TreeMap<>();

    /** When each group's first write committed. */
    private final Map<GroupId, Long> foundedMicros = new HashMap<>();

    HeardLeases(Plan plan, Story story) {
        this.plan = plan;
        this.story = story;
    }

    void noteCopy() {
        laterWrites.putIfAbsent(story.micros(), new HashMap<>());
    }

    /** The same store, for a leader whose term begins. */
    Store watch(GroupId group, Store store) {
        return new SameStore(store) {
            private final Set<Long> copies = new HashSet<>();

            @Override
            public void put(ByteString key, ByteString value) {
                super.put(key, value);
                if (!foundedMicros.containsKey(group)) {
                    whenCommitted(() -> foundedMicros.putIfAbsent(group, story.micros()));
                }
                laterWrites.forEach((copy, writes) -> {
                    if (copies.add(copy)) {
                        whenCommitted(() -> writes.putIfAbsent(group, lastWrite()));
                    }
                });
            }
        };
    }

    HttpClient watch(HttpClient region) {
        return (request, timeout, callback) -> {
            long sentMicros = story.micros();
            region.send(request, timeout, result -> {
                if (!laterWrites.isEmpty()
                        && request.path().equals(PATH)
                        && result instanceof HttpResponse response
                        && response.status() == 200) {
                    note(request, sentMicros, response);
                }
                callback.accept(result);
            });
        };
    }

    private void note(HttpRequest request, long sentMicros, HttpResponse response) {
        Map<String, String> fences = new HashMap<>();
        try {
            for (JsonNode lease : JsonMapper.shared().readTree(response.body()).path("leases")) {
                fences.put(
                        lease.path("caller").asString(""), lease.path("fence").asString(""));
            }
        } catch (JacksonException _) {
            // The fault "garbage" hides whether the region has stored anything.
            return;
        }
        for (JsonNode lease : JsonMapper.shared().readTree(request.body()).path("leases")) {
            String caller = lease.path("caller").asString();
            Position position = Position.parse(lease.path("position").asString());
            String[] parts = caller.split("/", -1);
            if (parts.length > 3 && position.fence().text().equals(fences.get(caller))) {
                String shard = parts.length == 4 ? parts[1].substring(1) : parts[2].substring(0, parts[2].indexOf('.'));
                GroupId group = new GroupId(parts[parts.length - 2], Integer.parseInt(shard));
                renewals.computeIfAbsent(new Holder(group, parts[parts.length - 1]), _ -> new ArrayList<>())
                        .add(new Renewal(sentMicros, story.micros(), position));
            }
        }
    }

    /** Whether the providers know enough to keep the copy from serving this shard, from the fork's start until the given time. */
    boolean expose(Fork fork, ShardRange range, long untilMicros) {
        return Plan.SERVICES.stream()
                .map(service -> plan.groupOf(service, range.shard()))
                .flatMap(group -> regionsOf(range).map(region -> new Holder(group, region)))
                .allMatch(holder -> hasHeardOfALaterWrite(holder, fork)
                        || (fork.kind() == Fork.Kind.TWIN
                                && cameFirst(holder.group, fork)
                                && isHeldThroughout(holder, fork.startMicros(), untilMicros)));
    }

    private Stream<String> regionsOf(ShardRange range) {
        return Stream.of(Provider.values()).flatMap(provider -> {
            int regions = plan.regions().of(provider);
            return IntStream.rangeClosed(
                            Buckets.shardOf(range.first(), regions), Buckets.shardOf(range.end() - 1, regions))
                    .mapToObj(number -> provider + "-r" + number);
        });
    }

    private boolean hasHeardOfALaterWrite(Holder holder, Fork fork) {
        LogPosition write =
                laterWrites.getOrDefault(fork.copyMicros(), Map.of()).get(holder.group);
        return write != null
                && renewals.getOrDefault(holder, List.of()).stream()
                        .filter(renewal -> renewal.answeredMicros <= fork.startMicros())
                        .map(Renewal::position)
                        .anyMatch(heard ->
                                heard.compareTo(new Position(heard.fence(), write.getTerm(), write.getIndex())) >= 0);
    }

    /** False if both began on empty folders, and the twin did so before any provider had heard the cluster. Either may then become the shard. */
    private boolean cameFirst(GroupId group, Fork twin) {
        return foundedMicros.getOrDefault(group, Long.MAX_VALUE) <= twin.copyMicros()
                || renewals.entrySet().stream()
                        .anyMatch(each -> each.getKey().group.equals(group)
                                && each.getValue().getFirst().answeredMicros <= twin.startMicros());
    }

    private boolean isHeldThroughout(Holder holder, long fromMicros, long untilMicros) {
        long heldSince = fromMicros;
        for (Renewal renewal : renewals.getOrDefault(holder, List.of())) {
            if (renewal.answeredMicros - heldSince < LEASE_MICROS) {
                heldSince = Math.max(heldSince, renewal.sentMicros);
            }
        }
        return untilMicros - heldSince < LEASE_MICROS;
    }
}
