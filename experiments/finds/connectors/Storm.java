import larkspur.client.*;

// The storefront of storm_client.py. Arguments: URL, key, CA, seconds.
final Map<String, LongAdder> counts = new ConcurrentSkipListMap<>();
final Map<String, Long> slowest = new ConcurrentSkipListMap<>();
final Queue<Runnable> later = new ConcurrentLinkedQueue<>();
final NewOrder basket = new NewOrder(List.of(new Line("TEAPOT-1", 1, 1999)), "USD", "tok_123", Address.of("A", "1 High St", "Town", "12345", "US"));

void count(String what) { counts.computeIfAbsent(what, _ -> new LongAdder()).increment(); }
void check(boolean holds, String what) { if (!holds) count("WRONG " + what); }

<T> T timed(String name, Supplier<T> call) {
    long start = System.nanoTime();
    try {
        T result = call.get();
        count(name + " " + result.getClass().getSimpleName());
        return result;
    } catch (ClientException e) {
        count((name.matches("read|list|await") ? "" : "WRONG ") + name + " threw " + e.problem().code());
        return null;
    } finally {
        slowest.merge(name, (System.nanoTime() - start) / 1_000_000, Math::max);
    }
}

void shop(OrderClient shop) {
    String who = "c/é " + UUID.randomUUID(), key = IdempotencyKeys.next();
    Placement placed;
    do placed = timed("place", () -> shop.place(who, key, basket)); while (placed instanceof Placement.Undecided);
    if (!(placed instanceof Placement.Accepted(Order order, _))) {
        later.add(() -> check(shop.list(who, 5, null).orders().isEmpty(), "a refused order exists"));
        return;
    }
    var cancel = Math.random() < .3 ? timed("cancel", () -> shop.cancel(who, order.id())) : null;
    var early = timed("refund", () -> shop.refund(who, order.id(), "a,b", 10));
    var parcel = timed("ship", () -> shop.addShipment(who, order.id(), "s", new Shipment("post", "T1")));
    var read = timed("read", () -> Math.random() < .5 ? shop.read(who, order.id()) : shop.find(order.id()));
    check(read == null || read.isPresent() && read.get().version() >= order.version(), "a read went back");
    var last = timed("await", () -> shop.awaitFinal(order, Duration.ofSeconds(8), _ -> {}));
    var page = timed("list", () -> shop.list(who, 5, null));
    check(page == null || page.orders().size() == 1 && (last == null || page.orders().getFirst().version() >= last.version()), "a list went back");
    LockSupport.parkNanos(500_000_000);
    var late = timed("refund", () -> shop.refund(who, order.id(), "late", 20));
    later.add(() -> {
        Order now = shop.read(who, order.id()).orElseThrow();
        check(shop.list(who, 5, null).orders().size() == 1 && now.isFinal(), "not one final order");
        check(last == null || !last.isFinal() || last.status() == now.status(), "a final status changed");
        agree(cancel, now.status() == Order.Status.CANCELLED ? 1 : 0, "cancel");
        agree(early, now.refunds().stream().filter(r -> r.amount() == 10).count(), "refund");
        agree(late, now.refunds().stream().filter(r -> r.amount() == 20).count(), "refund");
        agree(parcel, now.shipments().stream().filter(s -> s.trackingNumber().equals("T1")).count(), "shipment");
    });
}

void agree(Change<?> told, long made, String what) {
    check(told instanceof Change.Undecided ? made <= 1 : made == (told instanceof Change.Accepted ? 1 : 0), what + " made " + made + " after " + told);
}

void guarded(Runnable work) {
    try { work.run(); } catch (RuntimeException e) { count("WRONG " + e); }
}

void main(String[] args) throws Exception {
    long end = System.nanoTime() + Long.parseLong(args[3]) * 1_000_000_000;
    try (var shop = OrderClient.connect(List.of(URI.create(args[0])), args[1], larkspur.transport.Trust.of(Path.of(args[2])))) {
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int i = 0; i < 60; i++) threads.execute(() -> { while (System.nanoTime() < end) guarded(() -> shop(shop)); });
        }
        Thread.sleep(25_000);
        later.forEach(this::guarded);
    }
    IO.println(counts + "\nSlowest, in ms: " + slowest);
}
