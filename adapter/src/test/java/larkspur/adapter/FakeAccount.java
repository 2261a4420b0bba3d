package larkspur.adapter;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import larkspur.transport.HttpResponse;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The PaymentIntents and refunds behind {@link FakeStripe}. Like Stripe, it knows nothing of orders, and would charge or refund one twice. */
public final class FakeAccount {
    public static final String GOOD_CARD = "cus_1/pm_good";
    public static final String EMPTY_CARD = "cus_1/pm_empty";
    static final Duration LIFE_OF_A_HOLD = Duration.ofHours(114);

    /** What has become of an order's card, in Stripe's units. */
    public record Money(long held, long charged, long refunded) {}

    private final Map<String, ObjectNode> intents = new LinkedHashMap<>();
    private final List<ObjectNode> refunds = new ArrayList<>();
    private final List<ObjectNode> events = new ArrayList<>();
    private final Set<String> detached = new HashSet<>();
    private String statusOfRefunds = "succeeded";
    private Consumer<ObjectNode> onConfirmed = _ -> {};

    /** How many seconds before now the next objects are dated. */
    private long age;

    public synchronized Money of(String order) {
        List<ObjectNode> own = intents.values().stream()
                .filter(intent ->
                        intent.at("/metadata/larkspur_order").asString("").equals(order))
                .toList();
        Stream<ObjectNode> paidBack = own.stream()
                .flatMap(intent -> refundsOf(text(intent, "id")))
                .filter(refund -> text(refund, "status").equals("succeeded"));
        return new Money(
                sum(own.stream(), "amount_capturable"), sum(own.stream(), "amount_received"), sum(paidBack, "amount"));
    }

    /** Counts those that were released too. */
    synchronized long holdsEverMade() {
        return intents.values().stream()
                .filter(intent -> intent.has("latest_charge"))
                .count();
    }

    /** As if another of the shop's systems had made them. */
    synchronized void addOtherIntents(int count) {
        for (int n = 0; n < count; n++) {
            create(Map.of("amount", "100", "customer", "cus_1"));
        }
    }

    /** Dates the next objects so long ago, which lets a test have a history without waiting for one. */
    synchronized void backdate(Duration time) {
        age = time.toSeconds();
    }

    /** Changes each hold as its confirmation makes it, before that is answered. */
    synchronized void onConfirmed(Consumer<ObjectNode> change) {
        onConfirmed = change;
    }

    synchronized void editIntents(Consumer<ObjectNode> change) {
        intents.values().forEach(change);
    }

    synchronized void editRefunds(Consumer<ObjectNode> change) {
        refunds.forEach(change);
    }

    /** As in the Dashboard, for every hold. Stripe lets some shops take more than was held. */
    public synchronized void captureByHand(long amount) {
        withStatus("requires_capture").forEach(intent -> receive(intent, amount));
    }

    /** As in the Dashboard, for every charge. Takes the names and values of metadata in turn. */
    public synchronized void refundByHand(long amount, String... metadata) {
        Map<String, String> given = new HashMap<>(Map.of("amount", Long.toString(amount)));
        for (int i = 0; i < metadata.length; i += 2) {
            given.put("metadata[" + metadata[i] + "]", metadata[i + 1]);
        }
        withStatus("succeeded").forEach(intent -> refund(intent, given));
    }

    synchronized void detach(String card) {
        detached.add(card);
    }

    synchronized void expireHolds() {
        withStatus("requires_capture")
                .forEach(intent -> intent.put("status", "canceled").put("amount_capturable", 0));
    }

    /** As each shopper does in a browser, with the intent's client secret. */
    public synchronized void answerChallenges(boolean passed) {
        withStatus("requires_action").forEach(intent -> {
            if (passed) {
                hold(intent);
            } else {
                decline(intent, "code", "payment_intent_authentication_failure");
            }
        });
    }

    /** A browser can also confirm a declined intent again, with another card. */
    synchronized void confirmDeclinedIntents() {
        withStatus("requires_payment_method").forEach(FakeAccount::hold);
    }

    public synchronized void finishProcessing() {
        withStatus("processing").forEach(FakeAccount::hold);
    }

    /** Sets the status of new refunds and of those that are pending. */
    public synchronized void setRefunds(String status) {
        statusOfRefunds = status;
        refunds.stream()
                .filter(refund -> text(refund, "status").equals("pending"))
                .forEach(refund -> refund.put("status", status));
    }

    /** A card's bank may send a refund back for up to 30 days after it succeeded. */
    synchronized void failRefunds() {
        endRefunds("failed", "refund.failed");
    }

    /** Gives every refund that status, and tells of it in an event of that type. */
    synchronized void endRefunds(String status, String type) {
        for (ObjectNode refund : refunds) {
            if (!text(refund, "status").equals(status)) {
                ObjectNode event = object("event", "evt_" + events.size(), Map.of())
                        .put("type", type)
                        .put("api_version", "2024-10-28.acacia");
                event.putObject("data")
                        .set("object", refund.put("status", status).deepCopy());
                events.add(event);
            }
        }
    }

    synchronized HttpResponse execute(String step, String id, Map<String, String> given) {
        if (step.equals("create")) {
            return create(given);
        }
        if (step.equals("list")) {
            return page(
                    intents.values().stream()
                            .filter(intent -> given.getOrDefault("customer", text(intent, "customer"))
                                    .equals(text(intent, "customer")))
                            .map(intent -> shown(intent, given))
                            .sorted(Comparator.comparingLong(
                                    intent -> intent.path("created").asLong(0)))
                            .toList()
                            .reversed(),
                    given);
        }
        if (step.equals("events")) {
            return page(
                    events.reversed().stream()
                            .filter(event -> given.containsValue(text(event, "type")))
                            .toList(),
                    given);
        }
        if (step.equals("refunds") && !given.containsKey("payment_intent")) {
            return page(refunds.reversed(), given);
        }
        if (step.equals("card")) {
            return json(
                    200,
                    object("payment_method", id, given)
                            .put("type", id.equals("pm_link") ? "link" : "card")
                            .put("customer", detached.contains(id) ? null : "cus_1"));
        }
        ObjectNode intent = intents.get(given.getOrDefault("payment_intent", id));
        if (intent == null) {
            return error(404, "code", "resource_missing");
        }
        String allowed = switch (step) {
            case "confirm" -> "requires_confirmation";
            case "capture" -> "requires_capture";
            case "cancel" -> "requires_.*";
            case "refund" -> "succeeded";
            default -> ".*";
        };
        if (!text(intent, "status").matches(allowed)) {
            return error(400, "code", "payment_intent_unexpected_state");
        }
        return switch (step) {
            case "read" -> show(intent, given);
            case "confirm" -> detached.contains(text(intent, "payment_method")) ? error(400) : confirm(intent, given);
            case "capture" -> capture(intent, given);
            case "cancel" -> show(intent.put("status", "canceled").put("amount_capturable", 0), given);
            case "refund" -> refund(intent, given);
            case "refunds" -> page(refundsOf(text(intent, "id")).toList().reversed(), given);
            default -> throw new AssertionError(step);
        };
    }

    private HttpResponse create(Map<String, String> given) {
        long amount = Long.parseLong(given.get("amount"));
        if (amount < 50 || amount > 99_999_999) {
            return error(400, "param", "amount", "code", amount < 50 ? "amount_too_small" : "amount_too_large");
        }
        if (!given.getOrDefault("customer", "cus_1").matches("cus_1|cus_other")) {
            String hint = given.get("customer").equals("cus_live") ? "; a similar object exists in live mode" : "";
            return error(400, "param", "customer", "code", "resource_missing", "message", "No such customer" + hint);
        }
        if (detached.contains(given.get("payment_method"))) {
            return error(400);
        }
        ObjectNode intent = object("payment_intent", "pi_" + intents.size(), given)
                .put("status", "requires_confirmation")
                .put("amount", amount);
        Stream.of("currency", "customer", "payment_method", "capture_method", "transfer_group")
                .forEach(name -> intent.put(name, given.get(name)));
        intents.put(text(intent, "id"), intent);
        return show(intent, given);
    }

    private HttpResponse confirm(ObjectNode intent, Map<String, String> given) {
        return switch (text(intent, "payment_method")) {
            case "pm_empty" -> decline(intent, "code", "card_declined", "decline_code", "insufficient_funds");
            case "pm_link" -> error(400, "code", "payment_intent_incompatible_payment_method");
            case "pm_refused" -> error(400, "code", "a_future_code");
            case "pm_exhausted" -> error(400, "code", "card_decline_rate_limit_exceeded");
            case "pm_processing" -> show(intent.put("status", "processing"), given);
            case "pm_authenticate" ->
                "true".equals(given.get("error_on_requires_action"))
                        ? decline(intent, "code", "authentication_required")
                        : show(
                                intent.put("status", "requires_action").put("return_url", given.get("return_url")),
                                given);
            default -> {
                onConfirmed.accept(hold(intent));
                yield show(intent, given);
            }
        };
    }

    private static ObjectNode hold(ObjectNode intent) {
        intent.putObject("latest_charge")
                .put("object", "charge")
                .put("id", "ch_" + text(intent, "id"))
                .putObject("payment_method_details")
                .putObject("card")
                .put("capture_before", Instant.now().plus(LIFE_OF_A_HOLD).getEpochSecond());
        boolean manual = text(intent, "capture_method").equals("manual");
        return intent.put("status", manual ? "requires_capture" : "succeeded")
                .set(manual ? "amount_capturable" : "amount_received", intent.get("amount"));
    }

    private static HttpResponse decline(ObjectNode intent, String... fields) {
        HttpResponse error = error(402, fields);
        intent.put("status", "requires_payment_method")
                .putNull("payment_method")
                .set(
                        "last_payment_error",
                        JsonMapper.shared().readTree(error.body()).get("error"));
        return error;
    }

    private static HttpResponse capture(ObjectNode intent, Map<String, String> given) {
        long amount = Long.parseLong(given.getOrDefault("amount_to_capture", text(intent, "amount")));
        if (amount > intent.path("amount_capturable").asLong()) {
            return error(400, "code", "amount_too_large");
        }
        if (amount < 50) {
            return error(400, "code", "amount_too_small");
        }
        if (given.containsKey("metadata[larkspur_captured]")) {
            intent.withObjectProperty("metadata").put("larkspur_captured", given.get("metadata[larkspur_captured]"));
        }
        return show(receive(intent, amount), given);
    }

    private static ObjectNode receive(ObjectNode intent, long amount) {
        if (intent.path("latest_charge") instanceof ObjectNode charge) {
            charge.put("amount_captured", amount);
        }
        return intent.put("status", "succeeded").put("amount_capturable", 0).put("amount_received", amount);
    }

    private HttpResponse refund(ObjectNode intent, Map<String, String> given) {
        long amount = Long.parseLong(given.get("amount"));
        long before = sum(
                refundsOf(text(intent, "id"))
                        .filter(refund -> !text(refund, "status").matches("failed|canceled")),
                "amount");
        if (before + amount > intent.path("amount_received").asLong()) {
            return error(400, "param", "amount");
        }
        if (intent.path("latest_charge") instanceof ObjectNode charge) {
            charge.put("amount_refunded", before + amount);
        }
        refunds.add(object("refund", "re_" + refunds.size(), given)
                .put("payment_intent", text(intent, "id"))
                .put("amount", amount)
                .put("status", statusOfRefunds));
        return json(200, refunds.getLast());
    }

    static HttpResponse page(List<ObjectNode> items, Map<String, String> given) {
        long since = Long.parseLong(given.getOrDefault("created[gte]", "0"));
        List<ObjectNode> all = items.stream()
                .filter(item -> item.path("created").asLong(since) >= since)
                .toList();
        int from = all.stream().map(item -> text(item, "id")).toList().indexOf(given.getOrDefault("starting_after", ""))
                + 1;
        int to = Math.min(all.size(), from + Integer.parseInt(given.getOrDefault("limit", "10")));
        return json(200, Map.of("object", "list", "data", all.subList(from, to), "has_more", to < all.size()));
    }

    private static HttpResponse show(ObjectNode intent, Map<String, String> given) {
        return json(200, shown(intent, given));
    }

    /** A charge is only an id unless the request expands it. */
    private static ObjectNode shown(ObjectNode intent, Map<String, String> given) {
        return given.containsValue("latest_charge")
                ? intent
                : intent.deepCopy()
                        .put("latest_charge", intent.at("/latest_charge/id").asString(null));
    }

    /** Takes names and values in turn. */
    public static HttpResponse error(int status, String... fields) {
        Map<String, String> error =
                new HashMap<>(Map.of("type", status == 402 ? "card_error" : "invalid_request_error"));
        for (int i = 0; i < fields.length; i += 2) {
            error.put(fields[i], fields[i + 1]);
        }
        return json(status, Map.of("error", error));
    }

    private static HttpResponse json(int status, Object body) {
        return HttpResponse.of(status, "application/json", JsonMapper.shared().writeValueAsBytes(body));
    }

    private ObjectNode object(String type, String id, Map<String, String> given) {
        ObjectNode object = JsonMapper.shared()
                .createObjectNode()
                .put("object", type)
                .put("id", id)
                .put("created", Instant.now().getEpochSecond() - age);
        ObjectNode metadata = object.putObject("metadata");
        given.keySet().stream()
                .filter(name -> name.startsWith("metadata["))
                .forEach(name -> metadata.put(name.replaceAll("metadata\\[|]", ""), given.get(name)));
        return object;
    }

    private Stream<ObjectNode> withStatus(String status) {
        return intents.values().stream().filter(intent -> text(intent, "status").equals(status));
    }

    private Stream<ObjectNode> refundsOf(String intent) {
        return refunds.stream().filter(refund -> text(refund, "payment_intent").equals(intent));
    }

    private static long sum(Stream<ObjectNode> objects, String field) {
        return objects.mapToLong(object -> object.path(field).asLong(0)).sum();
    }

    private static String text(JsonNode object, String field) {
        return object.path(field).asString("");
    }
}
