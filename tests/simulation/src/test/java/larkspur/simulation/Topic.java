package larkspur.simulation;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.events.OrderRef;
import larkspur.events.PackedBasket;
import larkspur.feed.Destination;
import larkspur.feed.FeedSettings;
import larkspur.feed.Sink;
import larkspur.intake.orders.Baskets;
import larkspur.intake.v1.FeedEvent;
import larkspur.load.history.OrderJson;
import larkspur.load.v1.SeenOrder;
import larkspur.load.v1.SeenShipment;
import larkspur.platform.Loop;

/** Stands in for Kafka, as badly as a sink may: it reorders and drops events, loses answers, and takes events long after a refusal. */
final class Topic implements Plant {
    private static final String AWAY = "the broker is away";

    private static final Set<FeedEvent.Kind> RECURRING =
            Set.of(FeedEvent.Kind.ORDER_STUCK, FeedEvent.Kind.ORDER_REPLAYED, FeedEvent.Kind.PAYMENT_CAPTURE_FAILED);
    private static final String WAITS = "( order_stuck| order_replayed)*";
    private static final String AUTHORIZED = WAITS + " payment_authorized";
    private static final String RESERVED = AUTHORIZED + WAITS + " stock_reserved";

    static final FeedSettings USUAL = new FeedSettings("kafka:9092", "orders", "");

    /** The options of nodes that start from now on, if not the usual ones. */
    final Map<Integer, FeedSettings> options = new HashMap<>();

    /** Where a node's settings lead it. */
    BiFunction<Integer, FeedSettings, Topic> route = (_, _) -> this;

    double failingShare;
    /** One of its events is too large for the topic. */
    String refusedOrder = "";

    int refusedSequence = 1;
    /** Whether a script has recovered a shard, whose numbers then jump. */
    boolean allowsJumps;
    /** How much longer each acknowledgement takes. */
    Duration hang = Duration.ZERO;
    /** Whether look-ups of the topic get no answer. */
    boolean silent;
    /** A planted bug: it acknowledges each order's second event, and drops it. */
    boolean lying;

    private final Dice dice;
    private final String cluster;
    /** Its one partition. */
    private final List<FeedEvent> log = new ArrayList<>();

    private final Map<ByteString, List<FeedEvent>> numbered = new HashMap<>();
    private final Map<String, List<FeedEvent>> firstCopies = new HashMap<>();
    /** Only an erased order may be among them. */
    private final Set<String> repeatedWithoutMetadata = new HashSet<>();

    private final List<String> flaws = new ArrayList<>();
    private Loop outside;
    private Providers providers;
    private int repeats;

    private int id;
    private int jumps;

    Topic(long seed) {
        dice = new Dice(new SplittableRandom(seed));
        cluster = "kafka-" + seed;
    }

    /** Late events arrive on this loop, so they outlive their sender. */
    void standIn(World world) {
        outside = world.simulation.loop();
        providers = world.providers;
    }

    @Override
    public FeedSettings feed(int node) {
        return options.getOrDefault(node, USUAL);
    }

    @Override
    public Sink sink(int node, Loop loop, FeedSettings settings) {
        return route.apply(node, settings).new Connection(loop, settings.topic());
    }

    boolean isEmpty() {
        return log.isEmpty();
    }

    /** It is deleted and created again. Consumers still remember what it held. */
    void makeAgain() {
        log.clear();
        id++;
    }

    int orders() {
        return firstCopies.size();
    }

    int repeats() {
        return repeats;
    }

    int jumps() {
        return jumps;
    }

    List<FeedEvent> eventsOf(SeenOrder order) {
        return firstCopies.getOrDefault(order.getId(), List.of());
    }

    /** How the topic differs from these finished orders, in words. */
    List<String> differences(List<SeenOrder> orders) {
        return differences(orders, 0);
    }

    /** Likewise, if it also tells of so many orders that a restore has lost. */
    List<String> differences(List<SeenOrder> orders, int lost) {
        List<String> differences = new ArrayList<>(flaws);
        if (orders() != orders.size() + lost) {
            differences.add("The topic has " + orders() + " orders, not " + (orders.size() + lost));
        }
        for (SeenOrder order : orders) {
            List<FeedEvent> events = eventsOf(order);
            String story = events.stream()
                    .filter(event -> !event.hasRefund()
                            && !event.hasShipment()
                            && !event.hasWait()
                            && event.getKind() != FeedEvent.Kind.ORDER_AMENDED
                            && event.getKind() != FeedEvent.Kind.ORDER_ERASED)
                    .map(event -> event.getKind().name().toLowerCase(Locale.ROOT))
                    .collect(Collectors.joining(" "));
            long replays = events.stream()
                    .filter(event -> event.getKind() == FeedEvent.Kind.ORDER_REPLAYED)
                    .count();
            // The replay of a capture is counted, but changes no status. Only poison parks one that has not failed.
            boolean captureMayHaveParked = story.contains("payment_capture_failed")
                    || (story.contains("order_confirmed") && order.getCustomer().equals(Fleet.POISONED_CUSTOMER));
            if (!story.matches("order_placed" + (order.getTotal() == 0 ? withoutPayment(ending(order)) : ending(order)))
                    || (captureMayHaveParked
                            && story.matches(".*order_stuck (payment_authorized|stock_reserved|order_confirmed).*"))
                    || !tellsReplays(replays, captureMayHaveParked || order.getWaitsCount() > 0, order)
                    || (repeatedWithoutMetadata.contains(order.getId()) && !order.getErased())
                    || !tellsWaits(events, order)
                    || !tellsRefunds(events, order)
                    || !tellsShipmentsAndErasure(events, order)
                    || events.getFirst().getTotal() != OrderJson.placedTotal(order)
                    || !tellsAmendments(events, order)
                    || events.getLast().getVersion() > order.getVersion()) {
                differences.add("The topic tells '" + story + "' of " + order);
            }
        }
        return differences;
    }

    /** After a restore the order shows no count. The replay of a capture and the renewal after a wait are counted, but not told. */
    private static boolean tellsReplays(long replays, boolean someAreUntold, SeenOrder order) {
        return order.getMayLackReplays()
                || (someAreUntold ? replays <= order.getReplays() : replays == order.getReplays());
    }

    private static boolean tellsWaits(List<FeedEvent> events, SeenOrder order) {
        return order.getWaitsList().stream()
                .allMatch(wait -> events.stream()
                        .filter(event -> event.getWait().getTerms().getName().equals(wait.getName()))
                        .map(FeedEvent::getKind)
                        .toList()
                        .equals(Stream.of(FeedEvent.Kind.WAIT_OPENED, FeedEvent.Kind.WAIT_PASSED)
                                .filter(kind -> kind == FeedEvent.Kind.WAIT_OPENED
                                        ? wait.getUntilMicros() != 0
                                        : wait.getState().equals("passed"))
                                .toList()));
    }

    private static boolean tellsAmendments(List<FeedEvent> events, SeenOrder order) {
        List<FeedEvent> told = events.stream()
                .filter(event -> event.getKind() == FeedEvent.Kind.ORDER_AMENDED)
                .toList();
        return told.isEmpty()
                ? !order.hasAmended()
                : told.getLast().getTotal() == order.getTotal()
                        && told.stream()
                                .noneMatch(event ->
                                        PackedBasket.of(event.getBasket()).hasAddress());
    }

    private static boolean tellsRefunds(List<FeedEvent> events, SeenOrder order) {
        Map<String, List<FeedEvent.Kind>> told = events.stream()
                .filter(FeedEvent::hasRefund)
                .collect(Collectors.groupingBy(
                        event -> event.getRefund().getId() + " "
                                + event.getRefund().getAmount(),
                        Collectors.mapping(FeedEvent::getKind, Collectors.toList())));
        return told.equals(order.getRefundsList().stream()
                .collect(Collectors.toMap(
                        refund -> refund.getId() + " " + refund.getAmount(),
                        refund -> List.of(
                                FeedEvent.Kind.REFUND_ACCEPTED,
                                refund.getStatus().equals("refunded")
                                        ? FeedEvent.Kind.REFUND_PAID
                                        : FeedEvent.Kind.REFUND_FAILED))));
    }

    private static boolean tellsShipmentsAndErasure(List<FeedEvent> events, SeenOrder order) {
        return events.stream().anyMatch(event -> event.getKind() == FeedEvent.Kind.ORDER_ERASED) == order.getErased()
                && events.stream()
                        .filter(FeedEvent::hasShipment)
                        .map(event -> event.getShipment().getTrackingNumber())
                        .toList()
                        .equals(order.getShipmentsList().stream()
                                .map(SeenShipment::getTrackingNumber)
                                .toList());
    }

    private static String withoutPayment(String story) {
        return story.replaceAll(" payment_\\w+", "");
    }

    private String ending(SeenOrder order) {
        String released = !order.getHold().equals("none")
                ? ""
                : wasAuthorized(order) ? " payment_released" : wasChallenged(order) ? "( payment_released)?" : "";
        String rejected = WAITS + " order_rejected";
        return switch (order.getStatus() + " " + order.getReason()) {
            case "confirmed " ->
                RESERVED + WAITS + " order_confirmed( payment_capture_failed)*"
                        + (order.getCharge().equals("charged") ? " payment_captured" : " payment_capture_failed");
            // Only an order that has had a hold can be declined at its renewal.
            case "rejected payment_declined" ->
                wasAuthorized(order)
                        ? "(" + rejected + "|(" + AUTHORIZED + "|" + RESERVED + ")" + rejected + released + ")"
                        : rejected;
            case "rejected out_of_stock" -> wasAuthorized(order) ? AUTHORIZED + rejected + released : rejected;
            case "rejected undeliverable" -> RESERVED + rejected + released;
            case "cancelled ", "cancelled wait_timed_out", "cancelled restored" ->
                "(|" + AUTHORIZED + "|" + RESERVED + ")" + WAITS + " order_cancelled" + released;
            default -> " is not finished";
        };
    }

    private boolean wasAuthorized(SeenOrder order) {
        return hadVerdict(order, "authorized");
    }

    private boolean wasChallenged(SeenOrder order) {
        return hadVerdict(order, "action_required");
    }

    private boolean hadVerdict(SeenOrder order, String result) {
        return providers.calls().stream()
                .anyMatch(call -> call.getOrder().equals(order.getId())
                        && call.getResult().equals(result));
    }

    private void take(List<FeedEvent> events, Loop sender, Consumer<Sink.Outcome> then) {
        Duration way = failingShare > 0 && dice.chance(0.1) ? dice.millis(100, 5000) : dice.millis(1, 30);
        List<FeedEvent> unsent = new ArrayList<>();
        List<FeedEvent> refused = new ArrayList<>();
        for (FeedEvent event : events) {
            if (new OrderRef(event.getOrder()).id().equals(refusedOrder) && event.getSequence() == refusedSequence) {
                refused.add(event);
            } else if (dice.chance(failingShare)) {
                unsent.add(event);
                if (failingShare < 1 && dice.chance(0.5)) {
                    outside.schedule(dice.millis(1, 10_000), () -> append(event));
                }
            } else if (!lying || event.getSequence() != 2) {
                outside.schedule(dice.upTo(way), () -> append(event));
            }
        }
        String cause = unsent.isEmpty() ? "too large" : AWAY;
        sender.schedule(way.plus(hang).plusMillis(1), () -> then.accept(new Sink.Outcome(unsent, refused, cause)));
    }

    void append(FeedEvent event) {
        log.add(event);
        List<FeedEvent> before = numbered.computeIfAbsent(event.getOrder(), _ -> new ArrayList<>());
        int next = before.isEmpty() ? 1 : before.getLast().getSequence() + 1;
        if (event.getSequence() == next || (event.getSequence() > next && allowsJumps)) {
            jumps += event.getSequence() > next ? 1 : 0;
            before.add(event);
            consume(event);
        } else if (before.contains(event)) {
            repeats++;
        } else if (before.stream().anyMatch(first -> withoutMetadata(first).equals(event))) {
            repeats++;
            repeatedWithoutMetadata.add(new OrderRef(event.getOrder()).id());
        } else {
            flaws.add("After " + before + " came " + event);
        }
    }

    private static FeedEvent withoutMetadata(FeedEvent event) {
        return event.toBuilder()
                .setBasket(Baskets.withoutPersonalData(event.getBasket()))
                .build();
    }

    /** As a consumer does that skips the ids which it has had. */
    private void consume(FeedEvent event) {
        List<FeedEvent> had = firstCopies.computeIfAbsent(new OrderRef(event.getOrder()).id(), _ -> new ArrayList<>());
        Optional<FeedEvent> first = had.stream()
                .filter(each -> each.getKind() == event.getKind()
                        && each.getOccasion().equals(event.getOccasion())
                        && each.getWait().getTerms().equals(event.getWait().getTerms())
                        && each.getRefund().getId().equals(event.getRefund().getId())
                        && each.getShipment().getKeyDigest()
                                == event.getShipment().getKeyDigest())
                .findFirst();
        if (first.isEmpty() || RECURRING.contains(event.getKind())) {
            had.add(event);
        } else if (!allowsJumps || !tellsTheSame(first.get(), event)) {
            flaws.add("After " + had + " came another " + event);
        }
    }

    /** A consumer that skips the repeat must miss nothing. An order that the backup lacked has lost its basket. */
    private static boolean tellsTheSame(FeedEvent first, FeedEvent repeat) {
        FeedEvent.Builder retold = repeat.toBuilder()
                .setSequence(first.getSequence())
                .setAt(first.getAt())
                .setVersion(first.getVersion())
                .setTraceparent(first.getTraceparent())
                .setPartitions(first.getPartitions());
        if (!PackedBasket.hasLines(repeat.getBasket())) {
            retold.setBasket(first.getBasket());
        }
        return retold.build().equals(first);
    }

    private final class Connection implements Sink {
        private final Loop sender;
        private final String name;

        Connection(Loop sender, String name) {
            this.name = name;
            this.sender = sender;
        }

        @Override
        public void locate(Consumer<Destination> then, Consumer<String> onFailure) {
            if (!silent) {
                answer(() -> then.accept(new Destination(name, "id-" + id, cluster)), onFailure);
            }
        }

        @Override
        public void send(String expected, List<FeedEvent> events, Consumer<Outcome> then) {
            take(events, sender, then);
        }

        private void answer(Runnable success, Consumer<String> onFailure) {
            sender.schedule(dice.millis(1, 30), dice.chance(failingShare) ? () -> onFailure.accept(AWAY) : success);
        }
    }
}
