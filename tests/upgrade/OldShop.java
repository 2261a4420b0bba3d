import larkspur.client.*;

// The storefront of roll-with-clerks. It shops until its input ends, and then compares what it was told with each order.
final Map<String, LongAdder> counts = new ConcurrentSkipListMap<>();
final Queue<Runnable> later = new ConcurrentLinkedQueue<>();
final NewOrder basket = new NewOrder(List.of(new Line("TEAPOT-1", 1, 1999)), "USD", "tok_123", Address.of("A", "1 High St", "Town", "12345", "US"));
volatile boolean open = true;

void count(String what) { counts.computeIfAbsent(what, _ -> new LongAdder()).increment(); }
void check(boolean holds, String what) { if (!holds) count("WRONG " + what); }

<T> T decided(String name, Supplier<T> call) {
    while (true) {
        T result = call.get();
        count(name + " " + result.getClass().getSimpleName());
        if (!(result instanceof Change.Undecided || result instanceof Placement.Undecided)) return result;
    }
}

void shop(OrderClient shop) {
    String who = "c/é " + UUID.randomUUID(), key = IdempotencyKeys.next();
    Order order = ((Placement.Accepted) decided("place", () -> shop.place(who, key, basket))).order();
    boolean cancelled = Math.random() < .3 && decided("cancel", () -> shop.cancel(who, order.id())) instanceof Change.Accepted;
    Runnable changes = () -> {
        var refund = decided("refund", () -> shop.refund(who, order.id(), "a,b", 10));
        var parcel = decided("ship", () -> shop.addShipment(who, order.id(), "s", new Shipment("post", "T1")));
        Order now = shop.read(who, order.id()).orElseThrow();
        check(now.refunds().size() == (refund instanceof Change.Accepted ? 1 : 0), "refunds");
        check(now.shipments().size() == (parcel instanceof Change.Accepted ? 1 : 0), "shipments");
    };
    changes.run();
    Order last = shop.awaitFinal(order, Duration.ofSeconds(8), _ -> {});
    LockSupport.parkNanos(1_500_000_000);
    changes.run();
    later.add(() -> {
        changes.run();
        Order now = shop.find(order.id()).orElseThrow();
        check(shop.list(who, 5, null).orders().size() == 1 && now.version() >= last.version(), "a list or version");
        check(!last.isFinal() || last.status() == now.status(), "a final status changed");
        check(cancelled == (now.status() == Order.Status.CANCELLED), "a cancellation");
        check(now.charge() != Order.Charge.CHARGED || now.refunds().size() == 1, "a refused key stays refused");
    });
}

void guarded(Runnable work) {
    try { work.run(); } catch (RuntimeException e) { count("WRONG " + e); }
}

void main(String[] args) throws Exception {
    try (var shop = OrderClient.connect(List.of(URI.create(args[0])), System.getenv("STOREFRONT_KEY"))) {
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int i = 0; i < 3; i++) threads.execute(() -> { while (open) guarded(() -> shop(shop)); });
            System.in.readAllBytes();
            open = false;
        }
        later.forEach(this::guarded);
    }
    IO.println(counts);
}
