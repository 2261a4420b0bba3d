package larkspur.simulation;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import larkspur.engine.fence.Reservation;
import larkspur.engine.v1.StoredFence;
import larkspur.platform.Buckets;
import larkspur.platform.ShardMap;
import larkspur.platform.ShardRange;
import larkspur.replication.GroupId;
import larkspur.replication.Store;
import larkspur.spi.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * When each group closed and opened, by the fences that its leaders committed. A shard may close once for each cause, such as a
 * restore. Any other closing stops the run, so no power cut or failover can get away with one.
 */
final class Closures {
    static final ByteString FENCE = ByteString.copyFrom(new byte[] {0, 'f'});

    /** The time for which a group was closed. It lasts until the group opens, or the nodes are restored. */
    private static final class Spell {
        final GroupId group;
        final ShardRange range;
        final long fromMicros;
        long untilMicros = Long.MAX_VALUE;

        Spell(GroupId group, ShardRange range, long fromMicros) {
            this.range = range;
            this.group = group;
            this.fromMicros = fromMicros;
        }
    }

    private final Plan plan;
    private final Story story;
    private final List<Spell> spells = new ArrayList<>();
    private final Map<GroupId, Spell> closed = new HashMap<>();
    private boolean hasCause;

    /** The ranges that have been recovered since the last cause. */
    private final List<ShardRange> recovered = new ArrayList<>();

    private final SortedSet<Long> restoreMicros = new TreeSet<>(List.of(Long.MAX_VALUE));

    Closures(Plan plan, Story story) {
        this.plan = plan;
        this.story = story;
    }

    static @Nullable StoredFence fenceIn(Store store) {
        ByteString row = store.get(FENCE);
        return row == null ? null : Bytes.decode(StoredFence.parser(), row);
    }

    /** The same store, for a leader whose term begins. One that wakes after its term may learn of a commit that is long past. */
    Store watch(GroupId group, Store store, BooleanSupplier isNewestTerm) {
        return new SameStore(store) {
            private @Nullable StoredFence committed = fenceIn(store);

            {
                if (committed != null && Reservation.closedReasonIn(committed).isEmpty() == closed.containsKey(group)) {
                    whenConfirmed(this::report);
                }
            }

            @Override
            public void put(ByteString key, ByteString value) {
                super.put(key, value);
                if (key.equals(FENCE)) {
                    whenCommitted(() -> {
                        committed = Bytes.decode(StoredFence.parser(), value);
                        report();
                    });
                }
            }

            private void report() {
                if (committed != null && isNewestTerm.getAsBoolean()) {
                    note(group, committed);
                }
            }
        };
    }

    /** Each shard may close now, until it has been recovered. */
    void giveCause() {
        hasCause = true;
        recovered.clear();
    }

    /** The disks have been replaced, and with them what the groups had committed. */
    void noteRestore() {
        restoreMicros.add(story.micros());
        closed.values().forEach(spell -> spell.untilMicros = story.micros());
        closed.clear();
        giveCause();
    }

    SortedSet<Integer> closedShards() {
        return new TreeSet<>(closed.keySet().stream().map(GroupId::shard).toList());
    }

    boolean hasClosedAfter(Fork fork, String customer) {
        return after(fork, customer).findAny().isPresent();
    }

    /** When the customer's intake stopped answering from data that the fork had made old, or 0 if the shard never closed. */
    long staleUntil(Fork fork, String customer) {
        return after(fork, customer)
                .filter(this::isIntake)
                .mapToLong(spell -> spell.fromMicros)
                .min()
                .orElse(hasClosedAfter(fork, customer) ? nextRestore(fork) : 0);
    }

    /** When the customer's shard first opened again after the fork, or when the next restore replaced it. */
    long unrecoveredUntil(Fork fork, String customer) {
        return after(fork, customer).mapToLong(spell -> spell.untilMicros).reduce(nextRestore(fork), Math::min);
    }

    /** Whether the customer's intake closed at some time from the first to the second. */
    boolean closedBetween(String customer, long fromMicros, long untilMicros) {
        return of(customer)
                .anyMatch(
                        spell -> isIntake(spell) && fromMicros <= spell.fromMicros && spell.fromMicros <= untilMicros);
    }

    /** Whether a request that arrived at this time can have been sent while the customer's shard was closed. */
    boolean mayBeRecovering(String customer, long micros) {
        return of(customer)
                .anyMatch(spell ->
                        spell.fromMicros <= micros && micros - Wire.LATEST_ARRIVAL_MICROS <= spell.untilMicros);
    }

    private void note(GroupId group, StoredFence fence) {
        String reason = Reservation.closedReasonIn(fence);
        ShardRange range = new ShardMap(
                        plan.shards(),
                        1
                                + fence.getChildrenMap().keySet().stream()
                                        .reduce(Math.max(group.shard(), plan.shards() - 1), Math::max))
                .rangeOf(group.shard());
        if (!reason.isEmpty() && !closed.containsKey(group)) {
            story.tell(group + " closes: " + reason);
            if (!hasCause || recovered.stream().anyMatch(done -> done.contains(range.first()))) {
                throw new AssertionError(group + " closed, though nothing had been rolled back: " + reason);
            }
            spells.add(new Spell(group, range, story.micros()));
            closed.put(group, spells.getLast());
        } else if (reason.isEmpty() && closed.containsKey(group)) {
            story.tell(group + " opens");
            closed.remove(group).untilMicros = story.micros();
            if (!closedShards().contains(group.shard())) {
                story.count("shards recovered", 1);
                recovered.add(range);
            }
        }
    }

    private Stream<Spell> after(Fork fork, String customer) {
        return of(customer)
                .filter(spell -> fork.startMicros() <= spell.fromMicros && spell.fromMicros < nextRestore(fork));
    }

    private long nextRestore(Fork fork) {
        return restoreMicros.tailSet(fork.startMicros() + 1).first();
    }

    private Stream<Spell> of(String customer) {
        return spells.stream().filter(spell -> spell.range.contains(Buckets.of(customer)));
    }

    private boolean isIntake(Spell spell) {
        return spell.group.equals(plan.groupOf("intake", spell.group.shard()));
    }
}
