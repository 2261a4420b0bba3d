package larkspur.api;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.time.*;
import java.util.*;
import java.util.concurrent.locks.LockSupport;
import java.util.function.*;
import larkspur.engine.*;
import larkspur.engine.calls.Provider;
import larkspur.engine.fence.*;
import larkspur.engine.gate.*;
import larkspur.engine.routing.*;
import larkspur.engine.routing.Requests;
import larkspur.engine.transactions.*;
import larkspur.events.Operation;
import larkspur.events.v1.*;
import larkspur.intake.Intake;
import larkspur.intake.feed.FeedMode;
import larkspur.intake.v1.*;
import larkspur.payment.Payment;
import larkspur.platform.*;
import larkspur.replication.*;
import larkspur.replication.v1.LogPosition;
import larkspur.shipping.Shipping;
import larkspur.spi.Call;
import larkspur.spi.Subject;
import larkspur.spi.v1.Verdict;
import larkspur.step.StepService;
import larkspur.stock.Stock;
import larkspur.storage.*;
import larkspur.storage.Rows;

/**
 * One node's share of the flash sale, through the real engine, rules and rows in memory, with no Raft, HTTP or sockets. It sleeps
 * and sweeps the nearer caches between ticks, as the rest of a node does. Several builds take turns on one core, tick by tick, so
 * that all meet the same noise. Arguments: hundreds of ticks, orders in a tick, this one's turn, the number of turns, and a folder to meet in.
 */
public final class PathBench {
    enum Part { ACCEPTS, READS, VERDICTS, SEAL, SENDING, JSON, FOLLOWERS }

    static final long TICK_NANOS = 10_000_000, TURN_NANOS = 4_000_000, START_MILLIS = System.currentTimeMillis();
    static final int SHARDS = 2, WHEEL = 1024, WARM_TICKS = 16_000;
    static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    static final SplittableRandom random = new SplittableRandom(1);
    static final long[] nanos = new long[Part.values().length], bytes = nanos.clone(), sweep = new long[3 << 17];
    static final BenchLoop loop = new BenchLoop();
    static final List<BenchStore> stores = new ArrayList<>();
    static final List<List<Pending>> answers = wheel();
    static final List<List<Placed>> reads = wheel();
    static final List<Pending> sent = new ArrayList<>();
    static final List<Placed> placed = new ArrayList<>();
    static final List<Reply> accepted = new ArrayList<>(), shown = new ArrayList<>();
    static final OrderJson json = new OrderJson();
    static Requests<Request, Reply> requests;
    static long tick, orders, logged, captured, swept;
    static boolean cold;

    record Pending(Operation operation, Consumer<Provider.Answer> callback) {}
    record Placed(int shard, String customer, String id) {}

    public static void main(String[] args) {
        int seconds = Integer.parseInt(args[0]), inTick = Integer.parseInt(args[1]);
        start();
        for (int i = 0; i < WARM_TICKS; i++) {
            if (i == WARM_TICKS - 900) Arrays.fill(nanos, 0);
            tick(i < 100 ? 0 : i < WARM_TICKS - 2000 ? 7 : 21);
        }
        cold = true;
        int turn = Integer.parseInt(args[2]), turns = Integer.parseInt(args[3]);
        new File(args[4], args[2]).mkdir();
        while (!new File(args[4], "go").exists()) LockSupport.parkNanos(TICK_NANOS);
        System.err.println("with no sleep or sweep, ns: " + Arrays.toString(Arrays.stream(nanos).map(each -> each / 900 / 21).toArray()));
        double[][] spans = new double[nanos.length + 1][seconds];
        for (int second = -2; second < seconds; second++) {
            Arrays.fill(nanos, 0);
            Arrays.fill(bytes, 0);
            orders = logged = captured = 0;
            for (int i = 0; i < 100; i++) {
                LockSupport.parkNanos(Math.floorMod(turn * TURN_NANOS - System.nanoTime(), turns * TURN_NANOS));
                tick(inTick);
            }
            for (int part = 0; part < nanos.length && second >= 0; part++) {
                spans[nanos.length][second] += spans[part][second] = nanos[part] / 1e3 / orders;
            }
        }
        Arrays.stream(spans).forEach(Arrays::sort);
        for (Part part : Part.values()) {
            System.out.printf("%s %.2f (%d B)  ", part.name().toLowerCase(), spans[part.ordinal()][seconds / 2], bytes[part.ordinal()] / orders);
        }
        System.out.printf("ALL %.2f us, %d B garbage, %d B logged, %d%% captured%n",
                spans[nanos.length][seconds / 2], Arrays.stream(bytes).sum() / orders, logged / orders, 100 * captured / orders);
    }

    static void start() {
        Ticker ticker = new Ticker(loop, () -> Duration.ZERO);
        NodeContext world = new NodeContext(0, loop, ticker, stub(Network.class), new InstantSource() {
            public Instant instant() { return Instant.ofEpochMilli(millis()); }
            public long millis() { return START_MILLIS + loop.nanoTime() / 1_000_000; }
        }, random.split());
        Stores.Leadership own = new Stores.Leadership(0, 1);
        List<GroupId> groups = List.of(new GroupId("all", 0), new GroupId("all", 1));
        Intake intake = new Intake(5_000_000, Duration.ofDays(1), _ -> false, _ -> {}, _ -> FeedMode.AS_IT_IS);
        Provider payment = new BenchProvider("payment"), warehouse = new BenchProvider("warehouse");
        Gate toPayment = new AdaptiveGate(loop::nanoTime, random.split(), () -> 1);
        Gate toWarehouse = new AdaptiveGate(loop::nanoTime, random.split(), () -> 1);
        Duration budget = Duration.ofMinutes(10);
        Saga saga = new Saga(world, (Stores) proxy(Stores.class, _ -> own), new Placement() {
            public int shards() { return SHARDS; }
            public GroupId groupOf(StoreId store) { return groups.get(store.shard()); }
            public List<Integer> nodesOf(GroupId group) { return List.of(0); }
            public List<Integer> nodesSharingShardsWith(int node) { return List.of(); }
        }, List.of(
                Participant.of(intake),
                Participant.calling(new StepService(new Payment()), payment, toPayment, budget),
                Participant.calling(new StepService(new Stock()), warehouse, toWarehouse, budget),
                Participant.calling(new StepService(new Shipping()), warehouse, toWarehouse, budget)));
        requests = saga.requestsTo(intake, 1_000_000);
        for (GroupId group : groups) {
            stores.add(new BenchStore());
            stores.getLast().leader = saga.lead(group, stores.getLast());
        }
    }

    static void tick(int count) {
        int now = (int) (++tick % WHEEL);
        orders += count;
        loop.runTimers();
        cool();
        Request[] places = new Request[count];
        Arrays.setAll(places, _ -> newOrder());
        int[] shards = Arrays.stream(places).mapToInt(each -> shardOf(each.getPlace().getCustomer())).toArray();
        time(Part.ACCEPTS, () -> {
            for (int i = 0; i < count; i++) {
                int shard = shards[i];
                ask(shard, places[i], accepted::add);
            }
        });
        List<Placed> due = reads.set(now, new ArrayList<>());
        List<Request> asked = due.stream().map(PathBench::readOf).toList();
        time(Part.READS, () -> {
            for (int i = 0; i < asked.size(); i++) ask(due.get(i).shard, asked.get(i), shown::add);
        });
        List<Pending> answered = answers.set(now, new ArrayList<>());
        List<Provider.Decided> verdicts = answered.stream().map(call -> new Provider.Decided(verdictOn(call.operation).build())).toList();
        time(Part.VERDICTS, () -> {
            for (int i = 0; i < verdicts.size(); i++) answered.get(i).callback.accept(verdicts.get(i));
            loop.runTasks();
        });
        time(Part.SEAL, () -> stores.forEach(BenchStore::seal));
        cool();
        time(Part.SENDING, () -> stores.forEach(BenchStore::commit));
        shown.addAll(accepted);
        time(Part.JSON, () -> shown.forEach(reply -> swept += (reply.hasOrder() ? json.of(reply.getOrder()) : json.of(reply.getOrders())).size()));
        accepted.stream().map(Reply::getOrder).forEach(order -> placed.add(new Placed(shardOf(order.getCustomer()), order.getCustomer(), order.getId())));
        accepted.clear();
        shown.clear();
        time(Part.FOLLOWERS, () -> stores.forEach(BenchStore::follow));
        sent.forEach(call -> answers.get((now + ticksFor(call.operation)) % WHEEL).add(call));
        for (Placed order : placed) {
            for (int i = 0; i < 3; i++) reads.get((now + 1 + random.nextInt(400)) % WHEEL).add(order);
        }
        sent.clear();
        placed.clear();
        if (tick % 3000 == 0) stores.forEach(BenchStore::checkpoint);
    }

    static void ask(int shard, Request request, Consumer<Reply> onReply) {
        requests.ask(shard, request, Duration.ZERO, onReply, failure -> { throw new AssertionError(failure); });
    }

    static int shardOf(String customer) { return Buckets.shardOf(Buckets.of(customer), SHARDS); }

    static Request readOf(Placed order) {
        if (random.nextInt(10) == 0) return Request.newBuilder().setList(ListOrders.newBuilder().setCustomer(order.customer).setLimit(20)).build();
        return Request.newBuilder().setRead(ReadOrder.newBuilder().setOrder(OrderName.newBuilder()
                .setCustomer(new String(order.customer.toCharArray())).setId(new String(order.id.toCharArray())))).build();
    }

    static Request newOrder() {
        Basket.Builder basket = Basket.newBuilder().setCurrency("USD").setShipTo(Address.newBuilder()
                .setName("Shopper " + random.nextInt(1 << 24)).setLine1("12 Garden Street").setCity("Portland").setPostalCode("97201").setCountry("US"));
        do {
            String sku = random.nextInt(15) == 0 ? "SOLD-OUT" : "SKU-" + random.nextInt(1_000_000);
            basket.addLines(Line.newBuilder().setSku(sku).setQuantity(1).setUnitPrice(1999));
        } while (random.nextBoolean());
        // The first orders make the node suspect the one SKU, and no other.
        if (tick < 400) basket.clearLines().addLines(Line.newBuilder().setSku("SOLD-OUT").setQuantity(1).setUnitPrice(1));
        return Request.newBuilder().setPlace(PlaceOrder.newBuilder()
                .setCustomer("c-" + random.nextInt(40_000_000)).setIdempotencyKey(new UUID(random.nextLong(), tick).toString())
                .setPaymentToken("tok_" + Long.toHexString(random.nextLong())).setFencingToken(0).setBasket(basket.build().toByteString())).build();
    }

    static Verdict.Builder verdictOn(Operation operation) {
        Verdict.Builder verdict = Verdict.newBuilder();
        return switch (operation) {
            case AUTHORIZE -> random.nextInt(100) < 8 ? verdict.setResult("declined") : verdict.setResult("authorized")
                    .setReceipt("pay_" + Long.toHexString(random.nextLong())).setExpiresAt(START_MILLIS + 600_000_000);
            case RESERVE -> verdict.setResult(tick < 400 ? "out_of_stock" : "reserved");
            case CHECK -> verdict.setResult("out_of_stock");
            case BOOK -> random.nextInt(100) == 0 ? verdict.setResult("undeliverable") : verdict.setResult("booked").setReceipt("TRK" + random.nextInt(1 << 30));
            case CAPTURE -> { captured++; yield verdict.setResult("captured"); }
            default -> verdict.setResult("nothing");
        };
    }

    static int ticksFor(Operation operation) {
        int median = switch (operation) { case AUTHORIZE -> 40; case CAPTURE, VOID -> 15; case BOOK -> 12; default -> 2; };
        return Math.clamp(Math.round(median * Math.exp(0.7 * random.nextGaussian())), 1, WHEEL - 1);
    }

    static void cool() {
        for (int i = 0; cold && i < sweep.length; i += 8) swept += sweep[i];
    }

    static void time(Part part, Runnable work) {
        long allocated = THREADS.getCurrentThreadAllocatedBytes(), start = System.nanoTime();
        work.run();
        nanos[part.ordinal()] += System.nanoTime() - start;
        bytes[part.ordinal()] += THREADS.getCurrentThreadAllocatedBytes() - allocated;
    }

    static <T> List<List<T>> wheel() {
        List<List<T>> wheel = new ArrayList<>();
        while (wheel.size() < WHEEL) wheel.add(new ArrayList<>());
        return wheel;
    }

    static <T> T stub(Class<T> type) { return type.cast(proxy(type, _ -> null)); }

    static Object proxy(Class<?> type, Function<Object[], Object> answer) {
        return Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (_, _, args) -> answer.apply(args));
    }

    static final class BenchLoop implements Loop {
        record Due(long nanos, Runnable[] task) {}
        final PriorityQueue<Due> timers = new PriorityQueue<>(Comparator.comparingLong(Due::nanos));
        final Queue<Runnable> tasks = new ArrayDeque<>();
        long recent;
        LoadMonitor load;
        /** Time moves only from tick to tick, but reading it costs what it does on a node. */
        public long nanoTime() { return System.nanoTime() == 0 ? 0 : recent; }
        public long recentNanos() { return recent; }
        public LoadMonitor load() { return load == null ? load = new LoadMonitor(this) : load; }
        public void execute(Runnable task) { tasks.add(task); }
        public Timer schedule(Duration delay, Runnable task) {
            Runnable[] held = {task};
            timers.add(new Due(nanoTime() + delay.toNanos(), held));
            return () -> held[0] = () -> {};
        }
        void runTasks() { while (!tasks.isEmpty()) tasks.remove().run(); }
        void runTimers() {
            load().slept(recent, recent += TICK_NANOS);
            while (!timers.isEmpty() && timers.peek().nanos <= recent) timers.remove().task[0].run();
            runTasks();
        }
    }

    record BenchProvider(List<Region> regions) implements Provider {
        @SuppressWarnings("unchecked")
        BenchProvider(String name) {
            this(List.of(new Region(name, 0, (Witness) proxy(Witness.class, args -> {
                Object answer = args[0] instanceof String ? new Witness.Fences(List.of()) : new Witness.Installed();
                loop.execute(() -> ((Consumer<Object>) args[1]).accept(answer));
                return null;
            }))));
        }
        public void send(Subject subject, Call call, Origin origin, Consumer<Answer> callback) { sent.add(new Pending(Operation.of(call), callback)); }
        public void close(Subject subject, Call call, Origin origin, Consumer<Answer> callback) { throw new AssertionError(); }
        public void lookUp(Subject subject, Consumer<Answer> callback) { throw new AssertionError(); }
        public void closeAndLookUp(Subject subject, String key, Origin origin, Consumer<Answer> callback) { throw new AssertionError(); }
        public void ping(Call.Operation operation, Consumer<Boolean> callback) { loop.execute(() -> callback.accept(true)); }
        public int hashCode() { return System.identityHashCode(this); }
        public boolean equals(Object other) { return this == other; }
    }

    /** Its checkpoints keep nothing, so a key is looked up in memory only. */
    static final class NoFiles implements Database, Cursor {
        public ByteString get(Key key) { return null; }
        public Cursor cursor(Key from, Key to) { return this; }
        public void allowWaiting(boolean allowed) {}
        public Position checkpoint() { return Position.START; }
        public void write(SortedEffects effects, Position checkpoint) {}
        public void retryMerges() {}
        public void mergeAll() {}
        public boolean hasMergedAll() { return true; }
        public boolean scrub(int bytes) { return true; }
        public void export(String folder) {}
        public void close() {}
        public Key seek(Key from) { return null; }
        public Key next() { return null; }
        public ByteString value() { return null; }
    }

    static final class BenchStore implements Store {
        final Rows rows = new Rows(new NoFiles());
        final List<Rows> followers = List.of(new Rows(new NoFiles()), new Rows(new NoFiles()));
        final Draft draft = new Draft(rows);
        List<Runnable> open = new ArrayList<>(), sealed;
        LogPosition last = LogPosition.getDefaultInstance();
        ByteString entry;
        Leader leader;
        public ByteString get(ByteString key) { return draft.get(key); }
        public void scan(ByteString from, ByteString to, BiPredicate<ByteString, ByteString> visitor) { draft.scan(Key.of(from), Key.of(to), visitor); }
        public boolean tryReading(Runnable reading, Runnable retry) { reading.run(); return true; }
        public void insert(ByteString key, ByteString value) { draft.write(Effect.Kind.INSERT, key, value); }
        public void put(ByteString key, ByteString value) { draft.write(Effect.Kind.PUT, key, value); }
        public void delete(ByteString key) { draft.write(Effect.Kind.DELETE, key, ByteString.EMPTY); }
        public void deleteRange(ByteString from, ByteString to) { draft.write(Effect.Kind.DELETE_RANGE, from, to); }
        public void whenCommitted(Runnable task) { open.add(task); }
        public void whenConfirmed(Runnable task) { open.add(task); }
        public void hurry() {}
        public boolean isColdStart() { return true; }
        public LogPosition lastWrite() { return last; }
        public long uncommittedBytes() { return draft.uncommittedBytes(); }
        public long roomBytes() { return 1 << 30; }
        public boolean isShortOfDisk() { return false; }
        void seal() {
            leader.sealing();
            entry = draft.seal();
            sealed = open;
            open = new ArrayList<>(2 * sealed.size());
        }
        void commit() {
            if (entry != null) {
                logged += entry.size();
                draft.commit(new Position(1, tick));
                last = LogPosition.newBuilder().setTerm(1).setIndex(tick).build();
            }
            sealed.forEach(Runnable::run);
        }
        void follow() {
            if (entry != null) followers.forEach(follower -> follower.apply(entry, new Position(1, tick)));
        }
        void checkpoint() {
            rows.checkpointNow();
            followers.forEach(Rows::checkpointNow);
        }
    }
}
