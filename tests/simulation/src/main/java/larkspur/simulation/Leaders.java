package larkspur.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import larkspur.directory.Directory;
import larkspur.engine.fence.Reservation;
import larkspur.engine.transactions.SlotLog;
import larkspur.engine.transactions.StoreId;
import larkspur.engine.transactions.TableByte;
import larkspur.engine.v1.StoredFence;
import larkspur.events.OrderRef;
import larkspur.intake.v1.Catalog;
import larkspur.intake.v1.KeyRow;
import larkspur.intake.v1.Totals;
import larkspur.platform.Buckets;
import larkspur.platform.ShardMap;
import larkspur.platform.ShardRange;
import larkspur.replication.Assignment;
import larkspur.replication.GroupId;
import larkspur.replication.Memberships;
import larkspur.replication.Store;
import larkspur.replication.Stores;
import larkspur.spi.Bytes;
import larkspur.spi.v1.OutageClock;
import larkspur.testkit.SimulatedProcess;
import larkspur.testkit.TappedStores;
import org.jspecify.annotations.Nullable;

/** The view from inside: the rows of each store, as its newest leader has them. */
final class Leaders {
    static final String CHANGES = "changes of members recorded";

    /** Tables that hold work which goes on by itself. */
    static final SortedMap<Character, String> UNDER_WAY = new TreeMap<>(
            Map.of('O', "outbox batches", 'T', "tasks", 'F', "events to try again", 'l', "events for archived orders"));

    /** Tables that hold something only while an order is unfinished. */
    static final SortedMap<Character, String> UNFINISHED =
            new TreeMap<>(Map.of('P', "parked events", 's', "rows of a step", 'd', "dead letters"));

    private static final class Term implements Store.Leader {
        final int number;
        final SimulatedProcess process;
        final Store store;
        final Store.Leader service;
        boolean deposed;

        Term(int number, SimulatedProcess process, Store store, Store.Leader service) {
            this.number = number;
            this.process = process;
            this.store = store;
            this.service = service;
        }

        boolean isServing() {
            return !deposed && process.isAlive();
        }

        @Override
        public void sealing() {
            service.sealing();
        }

        @Override
        public void deposed() {
            deposed = true;
            service.deposed();
        }
    }

    private final Plan plan;
    private final Plant plant;
    private final Poison poison;
    private final Story story;
    private final Cues cues;
    private final Closures closures;
    private final HeardLeases leases;
    private final IntSupplier mappedShards;
    private IntConsumer onSplitStep = _ -> {};
    private final Map<GroupId, Term> newest = new HashMap<>();
    private final Map<GroupId, Assignment> assignments = new HashMap<>();
    private final SortedSet<Long> leaderlessMicros = new TreeSet<>();
    private final Map<Integer, Long> firstForkMicros = new HashMap<>();
    private final Map<GroupId, IntConsumer> awaitedWrites = new HashMap<>();
    private long termsBegun;

    Leaders(
            Plan plan,
            Plant plant,
            Poison poison,
            Story story,
            Cues cues,
            Closures closures,
            HeardLeases leases,
            IntSupplier mappedShards) {
        this.mappedShards = mappedShards;
        this.poison = poison;
        this.plan = plan;
        this.plant = plant;
        this.story = story;
        this.cues = cues;
        this.closures = closures;
        this.leases = leases;
    }

    /** Gives the task the group's leader as it next writes a row, before that write has left it. */
    void onNextWrite(GroupId group, IntConsumer task) {
        awaitedWrites.put(group, task);
    }

    /** With those that have been split off, and that the map may not have yet. */
    int shards() {
        return newest.keySet().stream().mapToInt(group -> group.shard() + 1).reduce(mappedShards.getAsInt(), Math::max);
    }

    /** The most shards that the cluster has had by this time. */
    int mostShardsBy(long micros) {
        return plan.shards()
                + (int) firstForkMicros.values().stream()
                        .filter(forked -> forked <= micros)
                        .count();
    }

    /** Gives the task each leader that has just taken a step of a split, before that step has left it. */
    void onSplitStep(IntConsumer task) {
        onSplitStep = task;
    }

    void awaitNoWrite() {
        awaitedWrites.clear();
    }

    /** The same stores, which now report each term that they serve. */
    Stores watch(SimulatedProcess process, Stores stores) {
        return new TappedStores(stores) {
            @Override
            public void place(GroupId id, Assignment assignment, Function<Store, Store.Leader> onLeading) {
                notice(process.node(), id, assignment);
                stores.place(id, assignment, store -> lead(id, store, onLeading));
            }

            @Override
            public void leadForksWith(BiFunction<GroupId, Store, Store.Leader> onLeading) {
                stores.leadForksWith((id, store) -> lead(id, store, given -> onLeading.apply(id, given)));
            }

            private Term lead(GroupId id, Store store, Function<Store, Store.Leader> onLeading) {
                int number = Objects.requireNonNull(stores.leadership(id)).term();
                Store watched = closures.watch(
                        id, announcingWrites(id, process.node(), leases.watch(id, store)), () -> isNewest(id, number));
                Store given = id.equals(Directory.GROUP) ? store : poison.lace(plant.store(watched, process.loop()));
                Term term = new Term(number, process, store, onLeading.apply(given));
                // A node that was frozen may begin to serve a term that is long over.
                newest.merge(id, term, (known, _) -> known.number > number ? known : term);
                story.tell(story.micros(), () -> "node " + process.node() + " leads " + id + " in term " + number);
                story.count("terms served", 1);
                termsBegun++;
                cues.happened(Cues.Moment.BEGAN_TO_LEAD, process.node());
                return term;
            }
        };
    }

    private void notice(int node, GroupId group, Assignment now) {
        Assignment before = assignments.getOrDefault(group, now);
        boolean moved = Memberships.isLater(now.recorded(), before.recorded());
        if (moved || now.plan() > before.plan()) {
            story.tell(
                    story.micros(),
                    () -> "the map has %s on voters %s and learners %s, with target %s"
                            .formatted(
                                    group,
                                    now.recorded().getVotersList(),
                                    now.recorded().getLearnersList(),
                                    now.target()));
            story.count(CHANGES, moved ? 1 : 0);
            assignments.put(group, now);
            cues.happened(Cues.Moment.HEARD_OF_A_MOVE, node);
        }
        assignments.putIfAbsent(group, now);
    }

    private boolean isNewest(GroupId group, int term) {
        return !newest.containsKey(group) || newest.get(group).number <= term;
    }

    private Store announcingWrites(GroupId group, int node, Store store) {
        return new SameStore(store) {
            private boolean splitting = isSplitting(store);

            @Override
            public void fork(int shard) {
                super.fork(shard);
                firstForkMicros.putIfAbsent(shard, story.micros());
                story.tell(group + " forks shard " + shard + " on node " + node);
                story.count("forks begun", 1);
                onSplitStep.accept(node);
            }

            @Override
            public void put(ByteString key, ByteString value) {
                super.put(key, value);
                if (key.equals(Closures.FENCE) && (splitting || isSplitting(store))) {
                    splitting = isSplitting(store);
                    onSplitStep.accept(node);
                }
                if (!awaitedWrites.isEmpty() && awaitedWrites.containsKey(group)) {
                    awaitedWrites.remove(group).accept(node);
                }
            }
        };
    }

    private static boolean isSplitting(Store store) {
        StoredFence fence = Closures.fenceIn(store);
        return fence != null && fence.hasSplit();
    }

    /** Terms go back when nodes are restored from a copy. */
    void forgetTerms(Collection<Integer> nodes) {
        newest.values().removeIf(term -> nodes.contains(term.process.node()));
        // The copy may be from before a split whose child has since moved to a node that the copy lacks.
        newest.entrySet()
                .removeIf(led -> led.getKey().shard() >= plan.shards()
                        && !led.getValue().process.isAlive());
    }

    /** In all groups together. */
    long termsBegun() {
        return termsBegun;
    }

    boolean leads(int node, GroupId group) {
        Term term = newest.get(group);
        return term != null && term.process.node() == node;
    }

    /** Call it several times a second. */
    void noteLeaderlessShards() {
        for (int shard = 0, count = shards(); shard < count; shard++) {
            Term term = newest.get(plan.groupOf("intake", shard));
            if (term == null || !term.isServing() || closures.closedShards().contains(shard)) {
                leaderlessMicros.add(story.micros());
            }
        }
    }

    /** Whether some shard's intake was closed or had no leader at this time, or in the second before it. */
    boolean wasAShardOutOfReach(long micros) {
        return !leaderlessMicros.subSet(micros - 1_000_000, micros).isEmpty();
    }

    boolean isEveryGroupLed() {
        int count = shards();
        return assignments.keySet().stream().allMatch(group -> newest.containsKey(group) || group.shard() >= count)
                && newest.values().stream().allMatch(Term::isServing);
    }

    /** Counts the rows of every store, by table. */
    SortedMap<Character, Integer> rows() {
        return rowsWith("");
    }

    /** The same for the rows that hold this text. */
    SortedMap<Character, Integer> rowsWith(String text) {
        SortedMap<Character, Integer> rows = new TreeMap<>();
        for (int shard = 0, count = shards(); shard < count; shard++) {
            for (String service : Plan.SERVICES) {
                Term term = Objects.requireNonNull(newest.get(plan.groupOf(service, shard)));
                for (char table : TableByte.TABLES.toCharArray()) {
                    scan(
                            term,
                            service,
                            table,
                            (_, row) ->
                                    !row.toString(ISO_8859_1).contains(text) || rows.merge(table, 1, Integer::sum) > 0);
                }
            }
        }
        return rows;
    }

    /**
     * How the keys differ from the orders on the nodes.
     *
     * @param withoutAnOrder the ids that keys name, and that neither are on the nodes nor can be in the archive
     * @param leftBehind the ids of other keys whose orders are not on the nodes. The sweeps of keys reach these
     */
    record Keys(List<String> withoutAnOrder, List<String> leftBehind, Collection<String> ordersWithoutOne) {}

    Keys keys() {
        Keys keys = new Keys(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (int shard = 0, count = shards(); shard < count; shard++) {
            Term term = Objects.requireNonNull(newest.get(plan.groupOf("intake", shard)));
            List<Catalog> catalog = new ArrayList<>();
            scan(term, "intake", 'c', (_, row) -> catalog.add(Bytes.decode(Catalog.parser(), row)));
            List<String> named = new ArrayList<>();
            scan(term, "intake", 'k', (key, row) -> named.add(idOf(key.substring(1), row)));
            scan(term, "intake", 'o', (key, _) -> {
                String id = new OrderRef(key.substring(1)).id();
                return named.remove(id) || keys.ordersWithoutOne.add(id);
            });
            for (String id : named) {
                boolean isSwept = catalog.stream()
                        .anyMatch(row -> row.hasUsualAgeMillis() && OrderRef.stampOf(id) <= row.getNewestStamp());
                (isSwept ? keys.leftBehind : keys.withoutAnOrder).add(id);
            }
        }
        return keys;
    }

    private static String idOf(ByteString name, ByteString keyRow) {
        long stamp = Bytes.decode(KeyRow.parser(), keyRow).getStamp();
        return new OrderRef(name.substring(0, Short.BYTES).concat(Bytes.of(~stamp))).id();
    }

    /** Names the stores that have no leader, are in an outage, or have rows in these tables. */
    List<String> leftIn(SortedMap<Character, String> tables) {
        List<String> left = new ArrayList<>();
        for (int shard = 0, count = shards(); shard < count; shard++) {
            for (String service : Plan.SERVICES) {
                StoreId id = new StoreId(service, shard);
                Term term = newest.get(plan.groupOf(service, shard));
                if (term == null || !term.isServing()) {
                    left.add(id + " has no leader");
                    continue;
                }
                if (findsItsProviderDown(term, service)) {
                    left.add(id + " still finds its provider down");
                }
                if (tables.containsKey('T') && service.equals("intake")) {
                    // A split leaves each half the other's rows until they are due.
                    ByteString timeouts = firstByte(service, 'b').concat(Bytes.ofByte('T'));
                    ShardRange own = new ShardMap(plan.shards(), count).rangeOf(shard);
                    scan(
                            term,
                            service,
                            'b',
                            (key, _) -> !key.startsWith(timeouts)
                                    || !own.contains(Buckets.of(
                                            new OrderRef(key.substring(timeouts.size() + Long.BYTES)).customer()))
                                    || !left.add(id + " still has waits that will time out"));
                }
                if (tables.containsKey('T')) {
                    for (ByteString table : List.of(Bytes.ofByte(SlotLog.TABLE), Bytes.ofByte(SlotLog.LARGE_BODIES))) {
                        term.store.scan(
                                table, table.concat(Bytes.of(-1)), (_, _) -> !left.add(id + " still has slots"));
                    }
                }
                tables.forEach((table, contents) -> scan(term, service, table, (_, _) -> {
                    left.add(id + " still has " + contents);
                    return false;
                }));
            }
        }
        return left;
    }

    /** Names the shards that count any order as unfinished. One that counts too few could hide another's excess in the cluster's sum. */
    List<String> withOpenCounts() {
        List<String> found = new ArrayList<>();
        for (int shard = 0; shard < shards(); shard++) {
            Term term = newest.get(plan.groupOf("intake", shard));
            ByteString row = term == null || !term.isServing() ? null : term.store.get(firstByte("intake", 't'));
            Totals totals = Bytes.decode(Totals.parser(), Objects.requireNonNullElse(row, ByteString.EMPTY));
            List<Long> counts = List.of(
                    totals.getPending(),
                    totals.getReplaying(),
                    totals.getResumed(),
                    totals.getWaiting(),
                    totals.getStuckAtPayment(),
                    totals.getStuckAtStock(),
                    totals.getStuckAtShipping(),
                    totals.getFinishing());
            if (counts.stream().anyMatch(count -> count != 0)) {
                found.add("Shard " + shard + " still counts unfinished orders: " + counts);
            }
        }
        return found;
    }

    /** Names the groups that have no leader, are closed, or wait for a provider to take their fence. */
    List<String> withoutFences() {
        return IntStream.range(0, shards())
                .boxed()
                .flatMap(shard -> Plan.SERVICES.stream().map(service -> plan.groupOf(service, shard)))
                .distinct()
                .filter(group -> !holdsItsFences(newest.get(group)))
                .map(group -> group + " does not hold its fences")
                .toList();
    }

    boolean waitsForAProvider() {
        return !withoutFences().isEmpty()
                || IntStream.range(0, shards())
                        .anyMatch(shard -> Plan.SERVICES.stream()
                                .anyMatch(service -> findsItsProviderDown(
                                        Objects.requireNonNull(newest.get(plan.groupOf(service, shard))), service)));
    }

    private static boolean findsItsProviderDown(Term term, String service) {
        ByteString outage = term.store.get(firstByte(service, 'C'));
        return outage != null && Bytes.decode(OutageClock.parser(), outage).getDown();
    }

    /** One for each group of a shard that has a leader. An earlier release goes by nothing else. */
    List<String> storedClosedReasons() {
        return newest.values().stream()
                .filter(Term::isServing)
                .map(term -> Closures.fenceIn(term.store))
                .filter(Objects::nonNull)
                .map(StoredFence::getClosedReason)
                .toList();
    }

    private static boolean holdsItsFences(@Nullable Term term) {
        StoredFence fence = term == null || !term.isServing() ? null : Closures.fenceIn(term.store);
        return fence != null
                && Reservation.closedReasonIn(fence).isEmpty()
                && fence.getClaimsList().stream().allMatch(StoredFence.Claim::getInstalled);
    }

    private static ByteString firstByte(String service, char table) {
        return Bytes.ofByte(TableByte.of(Plan.SERVICES.indexOf(service), table));
    }

    private static void scan(Term term, String service, char table, BiPredicate<ByteString, ByteString> visitor) {
        ByteString from = firstByte(service, table);
        term.store.scan(from, from.concat(Bytes.of(-1, -1)), visitor);
    }
}
