package larkspur.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import larkspur.engine.v1.StoredTask;
import larkspur.events.v1.Address;
import larkspur.events.v1.Basket;
import larkspur.events.v1.Line;
import larkspur.events.v1.ProviderRequest;
import larkspur.intake.v1.Backlog;
import larkspur.intake.v1.DeadLetter;
import larkspur.intake.v1.DeadLetterFilter;
import larkspur.intake.v1.ListDeadLetters;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.PlaceOrder;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.StartJob;
import larkspur.intake.v1.Verb;
import larkspur.orders.RulesBench;
import larkspur.spi.Bytes;
import larkspur.spi.v1.RecoverShard;
import larkspur.spi.v1.RecoveryReport;
import larkspur.spi.v1.StoredCall;
import larkspur.step.v1.StepRow;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Every release must take over the rows of every earlier one. A file in {@code src/test/resources} holds all four stores of a
 * shard that was stopped with an order in each kind of trouble. Never change one: a release that stores something new copies
 * {@code target/shard.rows} beside them, and {@code target/shard.keys}, which lists the calls that the providers had executed.
 */
class StoredFormatsTest {
    private static final Duration MOMENT = Duration.ofMillis(200);
    private static final String POISONED = "poisoned";
    private static final Basket BASKET = Basket.newBuilder()
            .addLines(Line.newBuilder().setSku("TEA").setQuantity(2).setUnitPrice(1999))
            .setCurrency("EUR")
            .setShipTo(Address.newBuilder()
                    .setName("Zoë")
                    .setLine1("1 Quay")
                    .setLine2("2F")
                    .setCity("Cork")
                    .setRegion("CO")
                    .setPostalCode("T12")
                    .setCountry("IE"))
            .build();
    private static final Map<String, String> YES = Map.of(
            "authorize", "'authorized', 'expires_at': '2027-01-12T12:00:00Z'",
            "reserve", "'reserved'",
            "book", "'booked', 'tracking_number': 'T1'",
            "capture", "'captured'",
            "void", "'voided'",
            "release", "'released'");

    /** Each order's key, how it ends, its replays and length of history, and the calls that the new release makes for it. */
    private static final String SETTLED = """
            never-sent confirmed no_reason held charged 17/16 [authorize, reserve, book, capture]
            charged confirmed no_reason held charged 0/4 []
            declined rejected payment_declined none uncharged 0/1 []
            capture-refused confirmed no_reason held charged 1/6 [capture]
            reversing confirmed no_reason held charged 1/7 [lookup, authorize, reserve, book, capture]
            stuck-at-stock confirmed no_reason held charged 1/6 [lookup, reserve, book, capture]
            poisoned-parked confirmed no_reason held charged 1/6 [authorize, reserve, book, capture]
            releasing rejected undeliverable none uncharged 0/4 [lookup, lookup]
            authorizing confirmed no_reason held charged 0/4 [lookup, reserve, book, capture]
            backing-off confirmed no_reason held charged 0/4 [lookup, reserve, book, capture]
            booking confirmed no_reason held charged 0/4 [lookup, capture]
            poisoned-failing confirmed no_reason held charged 0/4 [authorize, reserve, book, capture]
            just-accepted confirmed no_reason held charged 0/4 [lookup, reserve, book, capture]
            """;

    private final Map<String, Map<String, Optional<HttpClient.Result>>> troubles = new HashMap<>();
    private final Map<String, List<String>> calls = new HashMap<>();

    /** By order, and then by key: what each provider answers to a look-up. */
    private final Map<String, Map<String, String>> ledgers = new HashMap<>();

    /** For the next order that a provider hears of, which may be before its client does. */
    private Map<String, Optional<HttpClient.Result>> nextTrouble = Map.of();

    /** By order. */
    private Function<String, Optional<HttpResponse>> lookUpTrouble = _ -> Optional.empty();

    private LoneNode node;
    private boolean healthy = true;

    @ParameterizedTest
    @CsvSource({"0.1.0, 19", "0.2.0, 19", "0.3.0, 18"})
    void aShardOfAnEarlierReleaseIsReadAndSettled(String release, int actions) throws IOException {
        settle(rowsOf(release), actions, StoredFormatsTest::withoutLookUps);
    }

    /** A kill leaves some orders with their old work dropped, and others decided. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 5, 8, 13, 21, 34})
    void anUpgradeThatIsKilledStartsOverAndDoesNothingTwice(int millis) throws IOException {
        node = new LoneNode(rowsOf("0.3.0"), Optional.empty(), this::provider);
        node.slowDown("/v1/lookup", Duration.ofMillis(4));
        node.run(Duration.ofMillis(millis));
        node.ask(Request.newBuilder().setRecover(RecoverShard.getDefaultInstance()));

        settle(node.rows(), 18, StoredFormatsTest::withoutLookUps);
    }

    @Test
    void anUpgradeAcceptsAndFinishesNewOrdersWhileItWithholdsTheOldOpenOnes() throws IOException {
        lookUpTrouble = _ -> Optional.of(json(503, "{}"));
        node = new LoneNode(rowsOf("0.3.0"), Optional.empty(), 100, this::provider);
        assertThat(place("new").hasOrder()).isTrue();
        node.run(Duration.ofSeconds(30));

        assertThat(describe("new"))
                .contains("confirmed no_reason held charged 0/4 [authorize, reserve, book, capture]");
        assertThat(describe("charged")).contains("held charged");
        assertThat(place("booking").getRefusal()).isEqualTo(Refusal.NOT_RECONCILED);
        assertThat(recovery().getPhase()).isEqualTo(RecoveryReport.Phase.UPGRADING);
        assertThat(recovery().getReason()).contains("payment-r0");
        DeadLetter stuck = node.ask(Request.newBuilder()
                        .setReadDeadLetters(ListDeadLetters.newBuilder().setLimit(1)))
                .getDeadLetters()
                .getDeadLetters(0);
        assertThat(node.ask(Request.newBuilder().setCancel(stuck.getOrder())).getRefusal())
                .isEqualTo(Refusal.NOT_RECONCILED);

        lookUpTrouble = _ -> Optional.empty();
        node.run(Duration.ofSeconds(30));
        assertThat(describe("booking")).contains("held charged");
        assertThat(recovery().getPhase()).isEqualTo(RecoveryReport.Phase.OPEN);
    }

    @Test
    void anOrderWhoseLookUpCannotBeUsedHoldsUpNoOtherAndIsDecidedOnceItCan() throws IOException {
        List<String> rows = rowsOf("0.3.0");
        String booked = ledgers.entrySet().stream()
                .filter(ledger -> ledger.getValue().toString().matches("(?!.*capture).*-book-.*"))
                .map(Map.Entry::getKey)
                .findFirst()
                .orElseThrow();
        lookUpTrouble = order -> Optional.of(json(200, "{}")).filter(_ -> order.equals(booked));
        node = new LoneNode(rows, Optional.empty(), this::provider);
        node.run(Duration.ofSeconds(30));

        assertThat(describe("authorizing")).contains("held charged");
        assertThat(place("booking").getRefusal()).isEqualTo(Refusal.NOT_RECONCILED);
        assertThat(recovery().getUndecided()).isOne();
        assertThat(recovery().getReason()).contains("no usable answer");

        lookUpTrouble = _ -> Optional.empty();
        node.run(Duration.ofSeconds(30));
        assertThat(describe("booking")).contains("held charged");
        assertThat(recovery().getUndecided()).isZero();
    }

    /** Otherwise the restore of a backup from before the order would bring it back without its key. */
    @Test
    void theCaptureOfAnOrderThatAnEarlierReleaseAuthorizedNamesItsKey() throws IOException {
        Map<String, Boolean> namesKey = new HashMap<>();
        List<String> rows = rowsOf("0.3.0");
        Set<String> authorized = Set.copyOf(ledgers.keySet());
        node = new LoneNode(rows, Optional.empty(), request -> {
            if (request.path().equals("/v1/capture")) {
                JsonNode body = JsonMapper.shared().readTree(request.body());
                namesKey.put(body.get("order").asString(), body.has("client_key_digest"));
            }
            return provider(request);
        });
        node.run(Duration.ofSeconds(5));

        namesKey.keySet().retainAll(authorized);
        assertThat(namesKey.values()).hasSizeGreaterThan(3).containsOnly(true);
    }

    private RecoveryReport recovery() {
        return node.ask(Request.newBuilder().setRecover(RecoverShard.getDefaultInstance()))
                .getRecovery();
    }

    private static String withoutLookUps(String text) {
        return text.replaceAll("(, )?lookup", "").replace("[, ", "[");
    }

    /** Also gives the providers that release's past. */
    private List<String> rowsOf(String release) throws IOException {
        List<String> rows = Files.readAllLines(Path.of("src/test/resources/shard-" + release + ".rows"));
        if (release.equals("0.1.0")) {
            rows.forEach(this::recall);
        } else {
            Files.readAllLines(Path.of("src/test/resources/shard-" + release + ".keys"))
                    .forEach(this::executed);
        }
        return rows;
    }

    @Test
    void aShardOfThisReleaseIsReadAndSettled() throws IOException {
        List<String> rows = stopInTrouble();
        Files.write(Path.of("target/shard.rows"), rows);
        Files.write(
                Path.of("target/shard.keys"),
                ledgers.values().stream()
                        .flatMap(keys -> keys.keySet().stream())
                        .toList());

        assertThat(rows.stream()
                        .map(row -> row.split(" ", -1)[1])
                        .distinct()
                        .sorted()
                        .collect(Collectors.joining()))
                .as("the tables that have a row")
                .isEqualTo("CFGHLPTabdejknopqstw");
        calls.clear();
        troubles.clear();
        // The first replay found nothing parked, which this release does not log.
        settle(rows, 18, UnaryOperator.identity());
    }

    private List<String> stopInTrouble() {
        node = new LoneNode(List.of(), Optional.of(POISONED), this::provider);
        HttpClient.Result down = json(503, "{}");
        HttpClient.Result lost = new HttpClient.InDoubt("lost");
        // Each replay is a first attempt, and enough of those without an answer are an outage.
        Order refused = start("never-sent", Map.of("authorize", Optional.of(down)));
        healthy = false;
        for (int round = 0; round < 17; round++) {
            node.ask(Request.newBuilder().setReplay(RulesBench.nameOf(refused)));
            node.run(LoneNode.RETRY_BUDGET.plusSeconds(10));
        }
        healthy = true;
        node.run(Duration.ofSeconds(5));
        start("charged", Map.of());
        start("declined", Map.of("authorize", Optional.of(verdict("'declined'"))));
        start("capture-refused", Map.of("capture", Optional.of(verdict("'no_hold'"))));
        start(
                "reversing",
                Map.of("authorize", Optional.of(lost), "lookup", Optional.of(lost), "void", Optional.empty()));
        start("stuck-at-stock", Map.of("reserve", Optional.of(down)));
        start("poisoned-parked", Map.of());
        node.run(LoneNode.KEY_WINDOW.dividedBy(2));

        start(
                "releasing",
                Map.of(
                        "book",
                        Optional.of(verdict("'undeliverable'")),
                        "release",
                        Optional.empty(),
                        "void",
                        Optional.empty()));
        start("authorizing", Map.of("authorize", Optional.empty()));
        start("backing-off", Map.of("reserve", Optional.of(down)));
        start("booking", Map.of("book", Optional.empty()));
        start("poisoned-failing", Map.of());
        startJob("waiting-for-room", "stock");
        nextTrouble = Map.of("authorize", Optional.empty());
        place("just-accepted");
        nextTrouble = Map.of();
        return node.rows();
    }

    /** @param compared what counts of an order's description. An upgrade looks all open orders up, and a restart only calls in doubt */
    private void settle(List<String> rows, int actions, UnaryOperator<String> compared) {
        node = new LoneNode(rows, Optional.empty(), this::provider);
        node.run(Duration.ofSeconds(5));
        assertThat(deadLetters())
                .containsExactly(
                        "payment PAYMENT_UNAVAILABLE",
                        "payment PAYMENT_UNAVAILABLE",
                        "payment PROCESSING_ERROR",
                        "payment PROVIDER_REFUSED");
        startJob("the-rest", "");
        // Long enough for any key to expire that can.
        node.run(LoneNode.KEY_WINDOW.multipliedBy(3));

        assertThat(compared.apply(SETTLED.lines()
                        .map(line -> describe(line.split(" ", -1)[0]) + "\n")
                        .collect(Collectors.joining())))
                .isEqualTo(compared.apply(SETTLED));
        assertThat(node.ask(Request.newBuilder().setReadBacklog(true)).getBacklog())
                .isEqualTo(Backlog.newBuilder()
                        .setLimit(8)
                        .setConfiguredLimit(8)
                        .setAccepted(13)
                        .setSettled(13)
                        .build());
        assertThat(node.ask(Request.newBuilder().setReadActions(100))
                        .getActions()
                        .getActionsList())
                .map(action -> action.getJob().getId())
                .startsWith("the-rest", "waiting-for-room", "")
                .hasSize(actions);
        assertThat(node.rows()).as("what the steps still hold").noneMatch(row -> row.matches("\\w+ [FPRSTs] .*"));
    }

    private List<String> deadLetters() {
        return node
                .ask(Request.newBuilder()
                        .setReadDeadLetters(ListDeadLetters.newBuilder().setLimit(100)))
                .getDeadLetters()
                .getDeadLettersList()
                .stream()
                .map(letter -> letter.getService() + " " + letter.getReason())
                .toList();
    }

    /** Finds an order by its idempotency key, as a client that sends it again does. */
    private String describe(String key) {
        Reply reply = place(key);
        Order order = reply.getOrder();
        assertThat(reply.getRepeated()).as(key).isTrue();
        return String.join(
                        " ",
                        key,
                        order.getStatus().name(),
                        order.getReason().name(),
                        order.getHold().name(),
                        order.getCharge().name(),
                        order.getReplays() + "/" + order.getHistoryCount(),
                        calls.getOrDefault(order.getId(), List.of()).toString())
                .toLowerCase(Locale.ROOT);
    }

    private Order start(String key, Map<String, Optional<HttpClient.Result>> trouble) {
        nextTrouble = trouble;
        Order order = place(key).getOrder();
        node.run(MOMENT);
        return order;
    }

    private Reply place(String key) {
        return node.ask(Request.newBuilder()
                .setPlace(PlaceOrder.newBuilder()
                        .setCustomer(key.startsWith(POISONED) ? POISONED : "ada")
                        .setIdempotencyKey(key)
                        .setPaymentToken("tok_1")
                        .setBasket(BASKET.toByteString())));
    }

    private void startJob(String id, String service) {
        node.ask(Request.newBuilder()
                .setStartJob(StartJob.newBuilder()
                        .setId(id)
                        .setVerb(Verb.REPLAY)
                        .setFilter(DeadLetterFilter.newBuilder().setService(service))));
    }

    private HttpClient.Result provider(HttpRequest request) {
        if (request.method().equals("GET")) {
            return json(healthy ? 200 : 503, "{}");
        }
        String operation = request.path().substring("/v1/".length());
        JsonNode body = JsonMapper.shared().readTree(request.body());
        String order = body.get("order").asString();
        calls.computeIfAbsent(order, _ -> new ArrayList<>()).add(operation + check(order, operation, body));
        Optional<HttpClient.Result> trouble =
                troubles.computeIfAbsent(order, _ -> nextTrouble).get(operation);
        if (trouble != null) {
            // Every call that is left in doubt turns out to have executed.
            if (!operation.equals("lookup")
                    && trouble.filter(HttpResponse.class::isInstance).isEmpty()) {
                executed(request.headers().get("idempotency-key"));
            }
            return trouble.orElse(null);
        }
        if (!operation.equals("lookup")) {
            executed(request.headers().get("idempotency-key"));
            return verdict(YES.get(operation));
        }
        return lookUpTrouble
                .apply(order)
                .orElse(json(
                        200,
                        "{'verdicts': " + ledgers.getOrDefault(order, Map.of()).values() + "}"));
    }

    /** Gives the providers the past that a row implies. Every call that was in doubt turns out to have executed. */
    private void recall(String row) {
        String[] parts = row.split(" ", -1);
        if (parts[1].equals("s")) {
            StepRow step = Bytes.decode(StepRow.parser(), ByteString.fromHex(parts[3].replace("-", "")));
            executed(step.getKey());
            recall(step.getRefused().toBuilder().clearInDoubt().build());
        } else if (parts[1].equals("T")) {
            recall(Bytes.decode(StoredTask.parser(), ByteString.fromHex(parts[3]))
                    .getCall());
        }
    }

    private void recall(StoredCall call) {
        executed(Bytes.decode(ProviderRequest.parser(), call.getRequest()).getOf());
        executed(call.getInDoubt() ? call.getKey() : "");
    }

    private void executed(String key) {
        if (!key.isEmpty()) {
            String[] parts = key.split("-", -1);
            ledgers.computeIfAbsent(parts[0], _ -> new LinkedHashMap<>())
                    .put(
                            key,
                            "{'key': '%s', 'operation': '%s', 'result': %s}"
                                    .formatted(key, parts[1], YES.get(parts[1])));
        }
    }

    /** Nothing, or the body of a call that doesn't say what was ordered or name the call that it follows. */
    private static String check(String order, String operation, JsonNode body) {
        List<String> wanted = switch (operation) {
            case "authorize" -> List.of("3998", "EUR", "tok_1");
            case "capture" -> List.of("3998", "EUR", order + "-authorize-");
            case "void" -> List.of(order + "-authorize-");
            case "reserve" -> List.of("TEA");
            case "release" -> List.of(order + "-reserve-");
            case "book" -> List.of("TEA", "Zoë", "Cork");
            default -> List.of();
        };
        return wanted.stream().allMatch(body.toString()::contains) ? "" : body.toString();
    }

    private static HttpResponse verdict(String result) {
        return json(200, "{'result': " + result + "}");
    }

    private static HttpResponse json(int status, String body) {
        return HttpResponse.of(
                status, "application/json", body.replace('\'', '"').getBytes(UTF_8));
    }
}
