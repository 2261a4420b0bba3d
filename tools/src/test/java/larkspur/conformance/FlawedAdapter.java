package larkspur.conformance;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.transport.Batches;
import larkspur.transport.Exchange;
import larkspur.transport.Headers;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import larkspur.transport.HttpServer;
import larkspur.transport.NettyLoop;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** An adapter in memory, for both providers, that is right but for at most one flaw. */
final class FlawedAdapter implements AutoCloseable {
    static final String KEY = "the-adapters-key";
    private static final String ID = "flawed";
    private static final int PAGE_ROWS = 100;

    private final @Nullable Flaw flaw;
    private final NettyLoop loop = new NettyLoop("adapter");
    private final HttpServer server;
    private final Map<String, String> fences = new HashMap<>();
    private final Map<String, String> leased = new HashMap<>();
    private final Map<String, Long> renewals = new HashMap<>();
    private long lastRenewal;
    private final List<ObjectNode> rows = new ArrayList<>();
    private final Map<String, ObjectNode> verdicts = new HashMap<>();
    private final Set<String> closed = new HashSet<>();
    private final Set<String> running = new HashSet<>();
    /** The keys whose holds, reservations or bookings stand. */
    private final Set<String> standing = new HashSet<>();
    /** The keys whose holds have been captured. */
    private final Set<String> captured = new HashSet<>();
    /** By order, what has been charged and not refunded. */
    private final Map<String, Long> charged = new HashMap<>();

    FlawedAdapter(@Nullable Flaw flaw) {
        this(flaw, 0);
    }

    FlawedAdapter(@Nullable Flaw flaw, int fencesOfEarlierChecks) {
        this.flaw = flaw;
        for (int i = 0; i < fencesOfEarlierChecks; i++) {
            fences.put(Caller.PREFIX + i, "an-earlier-fence");
        }
        if (flaw == Flaw.SERVES_OLD_NODES_FOR_EVER) {
            fences.put("a-cluster", "its-fence");
        }
        server = HttpServer.start(
                loop, new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 1 << 20, this::handle);
    }

    private void handle(Exchange whole) {
        boolean batch = whole.request().path().equals("/v1/batch");
        if (batch && flaw == Flaw.DECLARES_BATCHES_AND_SERVES_NONE) {
            whole.respond(json(404, object()));
            return;
        }
        List<Exchange> calls = new ArrayList<>();
        new Batches(calls::add).handle(whole);
        List<Exchange> answered = flaw == Flaw.NUMBERS_A_BATCHS_ANSWERS_WRONGLY ? calls.reversed() : calls;
        IntStream.range(0, calls.size())
                .forEach(index -> Thread.startVirtualThread(() -> {
                    HttpResponse response = answer(calls.get(index).request());
                    loop.execute(() -> answered.get(index).respond(response));
                }));
    }

    URI url() {
        return URI.create("http://127.0.0.1:" + server.address().getPort());
    }

    synchronized void listWithoutFence(String caller) {
        fences.put(caller, null);
    }

    synchronized boolean holdsNothing() {
        return standing.isEmpty() && charged.values().stream().allMatch(amount -> amount == 0);
    }

    @Override
    public void close() {
        server.close();
        loop.close();
    }

    private synchronized HttpResponse answer(HttpRequest request) {
        String route = request.path().substring("/v1/".length());
        String shown = request.headers().get("authorization");
        if (!("Bearer " + KEY).equals(shown)
                && !(flaw == Flaw.ANY_KEY_WILL_DO && shown != null)
                && !(flaw == Flaw.LIST_NEEDS_NO_KEY && route.equals("calls"))) {
            return json(401, object());
        }
        if (request.method().equals("POST")) {
            ObjectNode body = (ObjectNode) JsonMapper.shared().readTree(request.body());
            return switch (route) {
                case "fence" -> install(body);
                case "leases" -> renew(body);
                default -> post(route, request.headers(), body);
            };
        }
        Function<String, String> query = name -> new QueryStringDecoder(request.target())
                .parameters()
                .getOrDefault(name, List.of(""))
                .getFirst();
        return switch (route) {
            case "adapter" ->
                json(
                        200,
                        Map.of(
                                "id",
                                flaw == Flaw.DRAWS_A_NEW_ID_EACH_TIME ? Calls.randomHex() : ID,
                                "abilities",
                                Stream.concat(
                                                Role.WAREHOUSE.abilities().stream(),
                                                Stream.of(Batches.ABILITY, "amendments"))
                                        .filter(name -> flaw != Flaw.DECLARES_NO_GUARD || !name.equals("last_guard"))
                                        .toList()));
            case "fences" ->
                json(
                        200,
                        Map.of(
                                "adapter_id",
                                ID,
                                "fences",
                                fences.keySet().stream()
                                        .filter(caller -> caller.startsWith(query.apply("prefix")))
                                        .map(this::fenceOf)
                                        .toList()));
            case "calls" ->
                page(query.apply("caller"), query.apply("after"), query.apply("cursor"), query.apply("reason"));
            default -> json(flaw == Flaw.NO_HEALTH_CHECK_OF_LOOK_UPS && route.equals("lookup") ? 405 : 200, object());
        };
    }

    private HttpResponse install(ObjectNode body) {
        String caller = text(body, "caller");
        String current = fences.getOrDefault(caller, "");
        boolean repeat = current.equals(text(body, "fence")) && flaw != Flaw.REFUSES_A_REPEATED_FENCE;
        boolean replaces = flaw == Flaw.IGNORES_REPLACES
                || body.path("replaces")
                        .valueStream()
                        .anyMatch(old -> old.asString().equals(current));
        boolean knowsAll =
                flaw == Flaw.IGNORES_UP_TO || text(fenceOf(caller), "highest").compareTo(text(body, "up_to")) <= 0;
        if (!repeat && !(replaces && knowsAll)) {
            return json(412, fenceOf(caller));
        }
        if (flaw == Flaw.FENCE_TAKES_NO_LOCK) {
            letOthersRun();
        }
        fences.put(caller, text(body, "fence"));
        return json(200, fenceOf(caller));
    }

    private HttpResponse renew(ObjectNode body) {
        lastRenewal++;
        List<ObjectNode> before = new ArrayList<>();
        for (JsonNode lease : body.path("leases")) {
            String caller = text(lease, "caller");
            String position = text(lease, "position");
            before.add(fenceOf(caller).put("previous", leased.get(caller)));
            if (position.startsWith(fences.get(caller) + "-") || flaw == Flaw.ANY_FENCE_RENEWS_A_LEASE) {
                if (flaw != Flaw.IDLE_RENEWAL_GETS_NO_NUMBER || !position.equals(leased.get(caller))) {
                    renewals.put(caller, lastRenewal);
                }
                leased.merge(
                        caller,
                        position,
                        (one, next) ->
                                flaw == Flaw.LATEST_RENEWAL_COUNTS_AS_HIGHEST || next.compareTo(one) > 0 ? next : one);
            }
        }
        return json(200, Map.of("renewal", lastRenewal, "leases", before));
    }

    private HttpResponse post(String operation, Headers headers, ObjectNode body) {
        boolean lookUp = operation.equals("lookup");
        String key = lookUp ? text(body, "close") : headers.get("idempotency-key");
        if (key.isEmpty()) {
            return lookUp(text(body, "order"));
        }
        String caller = headers.get("caller");
        if (caller == null) {
            if (flaw == Flaw.CHECKS_FENCE_SHUTS_OUT_OLD_NODES && !fences.isEmpty()) {
                return json(400, object());
            }
        } else if (!headers.get("position").startsWith(fences.get(caller) + "-")
                && !(flaw == Flaw.LOOK_UPS_SKIP_THE_FENCE && lookUp)
                && !(flaw == Flaw.SERVES_UNKNOWN_CALLERS && !fences.containsKey(caller))) {
            return json(
                    412,
                    fenceOf(caller).put("not_executed", flaw == Flaw.EVERY_REFUSAL_SAYS_NOT_EXECUTED ? key : null));
        }
        String answered = headers.get("answered");
        if (answered != null
                && flaw != Flaw.IGNORES_ANSWERED
                && rowsOf(caller).noneMatch(row -> text(row, "position").equals(answered))) {
            fences.remove(caller);
            return json(412, fenceOf(caller));
        }
        if (flaw == Flaw.CALL_TAKES_NO_LOCK) {
            letOthersRun();
        }
        ObjectNode row = body.deepCopy()
                .put("key", key)
                .put("operation", operation)
                .put("caller", caller)
                .put("position", headers.get("position"));
        if (flaw == Flaw.DROPS_THE_REASON || flaw == Flaw.DROPS_THE_DIGEST) {
            row.remove(flaw == Flaw.DROPS_THE_REASON ? "reason" : "client_key_digest");
        }
        if (flaw == Flaw.CUTS_MEMOS_SHORT && row.has("memo")) {
            row.put("memo", text(row, "memo").substring(0, 255));
        }
        if (!lookUp || flaw != Flaw.STORES_NO_LOOK_UPS) {
            rows.add(row);
        }
        if (!lookUp) {
            return call(operation, key, body, headers.get("execute-before"));
        }
        if (flaw != Flaw.CLOSES_ONLY_KNOWN_KEYS || running.contains(key)) {
            closed.add(key);
        }
        if (flaw == Flaw.CLOSING_CANCELS_AN_ANSWERED_HOLD) {
            standing.remove(key);
        }
        return lookUp(text(body, "order"));
    }

    private HttpResponse call(String operation, String key, ObjectNode body, @Nullable String deadline) {
        if (flaw == Flaw.CAPTURES_ONLY_WHOLE_HOLDS && body.has("amended")) {
            return json(200, Map.of("result", "no_hold"));
        }
        if (verdicts.containsKey(key) && flaw != Flaw.EXECUTES_A_REPEAT) {
            return json(200, verdicts.get(key));
        }
        boolean late = deadline != null
                && flaw != Flaw.IGNORES_EXECUTE_BEFORE
                && Instant.parse(deadline).isBefore(Instant.now());
        if (late && flaw != Flaw.DEADLINE_LEAVES_THE_KEY_OPEN) {
            closed.add(key);
        }
        if (late || closed.contains(key)) {
            return json(200, result("blocked"));
        }
        if (running.contains(key)) {
            return json(409, object());
        }
        Optional<ObjectNode> other = inTheWayOf(operation, body);
        if (other.isPresent() && !verdicts.containsKey(key)) {
            closed.add(key);
            return json(200, result("blocked").set("duplicate_of", other.get()));
        }
        running.add(key);
        if (Set.of("authorize", "capture", "book").contains(operation)) {
            letOthersRun();
        }
        running.remove(key);
        if (!closed.contains(key) || flaw == Flaw.RUNNING_CALL_OUTLIVES_ITS_CLOSING) {
            verdicts.put(key, execute(operation, key, body));
            return json(200, verdicts.get(key));
        }
        if (flaw == Flaw.CLOSED_CAPTURE_STILL_CHARGES && operation.equals("capture")) {
            execute(operation, key, body);
        }
        return json(
                200,
                flaw == Flaw.LOSER_OF_A_RACE_ANSWERS_ITS_VERDICT ? execute(operation, key, body) : result("blocked"));
    }

    /** The row of a call that this one would duplicate, or of the release of the goods that it would book. */
    private Optional<ObjectNode> inTheWayOf(String operation, ObjectNode body) {
        if (!Set.of("authorize", "reserve", "book").contains(operation) || flaw == Flaw.BLOCKS_NO_DUPLICATE) {
            return Optional.empty();
        }
        Set<String> orders = new HashSet<>(Set.of(text(body, "order")));
        rows.stream()
                .filter(row -> body.has("client_key_digest")
                        && body.get("client_key_digest").equals(row.get("client_key_digest")))
                .forEach(row -> orders.add(text(row, "order")));
        return rows.stream()
                .filter(row -> orders.contains(text(row, "order")))
                .filter(row -> text(row, "operation").equals(operation)
                        ? Stream.of(standing, running, captured).anyMatch(keys -> keys.contains(text(row, "key")))
                        : operation.equals("book") && flaw != Flaw.BOOKS_RELEASED_GOODS && hasResult(row, "released"))
                .findFirst();
    }

    private boolean hasResult(ObjectNode row, String result) {
        return text(verdicts.getOrDefault(text(row, "key"), object()), "result").equals(result);
    }

    private ObjectNode execute(String operation, String key, ObjectNode body) {
        String order = text(body, "order");
        String of = text(body, "of");
        ObjectNode success = result(Operation.valueOf(operation.toUpperCase(Locale.ROOT)).success);
        switch (operation) {
            case "check" -> {}
            case "reserve" -> standing.add(key);
            case "book" -> {
                standing.add(key);
                if (body.has("dispatch_to") ? flaw != Flaw.SHIPS_WITH_THE_BOOKING : flaw == Flaw.EVERY_BOOKING_WAITS) {
                    success.put("awaits", "dispatch");
                }
            }
            case "dispatch" -> {
                if (rows.stream()
                        .filter(row -> text(row, "order").equals(order) && hasResult(row, "booked"))
                        .noneMatch(row ->
                                standing.contains(text(row, "key")) || flaw == Flaw.DISPATCHES_WHAT_WAS_UNBOOKED)) {
                    return result("nothing");
                }
            }
            case "authorize" -> {
                if (text(body, "payment_token").equals("tok_decline")) {
                    return result("declined");
                }
                standing.add(key);
                Instant end = Instant.now().plus(Duration.ofDays(7));
                success.put("payment_reference", Calls.randomHex())
                        .put("expires_at", flaw == Flaw.EXPIRY_IN_SECONDS ? "" + end.getEpochSecond() : end.toString());
            }
            case "capture" -> {
                if (!standing.remove(of) && !(flaw == Flaw.CAPTURES_A_VOIDED_HOLD && verdicts.containsKey(of))) {
                    return result("no_hold");
                }
                captured.add(of);
                charged.put(order, body.path("amount").asLong());
            }
            case "refund" -> {
                if (!charged.containsKey(order) && flaw != Flaw.REFUNDS_A_HOLD) {
                    return result("not_refunded");
                }
                charged.merge(order, -body.path("amount").asLong(), Long::sum);
            }
            default -> {
                if (flaw != Flaw.UNDO_LEAVES_THE_KEY_OPEN) {
                    closed.add(of);
                }
                if (!standing.remove(of)) {
                    return result(charged.containsKey(order) ? "already_captured" : "nothing");
                }
            }
        }
        return success;
    }

    private HttpResponse lookUp(String order) {
        Set<String> seen = new HashSet<>();
        List<JsonNode> decided = new ArrayList<>();
        List<JsonNode> unanswered = new ArrayList<>();
        for (ObjectNode row : rows) {
            String key = text(row, "key");
            if (text(row, "order").equals(order) && !text(row, "operation").equals("lookup") && seen.add(key)) {
                if (verdicts.containsKey(key)) {
                    ObjectNode entry = row.deepCopy().setAll(verdicts.get(key));
                    decided.add(flaw == Flaw.LOOK_UP_HIDES_THE_WAIT ? entry.without("awaits") : entry);
                } else if (flaw != Flaw.HIDES_UNANSWERED_CALLS) {
                    unanswered.add(row);
                }
            }
        }
        return json(
                200,
                Map.of(
                        "verdicts",
                        flaw == Flaw.LOOK_UP_IS_NEWEST_FIRST ? decided.reversed() : decided,
                        "unanswered",
                        unanswered));
    }

    private HttpResponse page(String caller, String after, String cursor, String reason) {
        boolean byPosition = flaw == Flaw.CURSOR_IS_A_POSITION;
        String above = byPosition && !cursor.isEmpty() ? cursor : after;
        int skipped = byPosition || cursor.isEmpty() ? 0 : Integer.parseInt(cursor);
        List<ObjectNode> page = rowsOf(caller)
                .filter(row ->
                        text(row, "position").compareTo(above) >= (flaw == Flaw.LISTS_THE_POSITION_AFTER_TOO ? 0 : 1))
                .filter(row -> reason.isEmpty()
                        || flaw == Flaw.IGNORES_THE_REASON_ASKED_FOR
                        || reason.equals(row.path("reason").asString("")))
                .skip(skipped)
                .limit(flaw == Flaw.ONE_PAGE_HAS_EVERYTHING ? Long.MAX_VALUE : PAGE_ROWS)
                .map(row -> row.deepCopy().set("verdict", verdicts.get(text(row, "key"))))
                .toList();
        ObjectNode answer = object().putPOJO("calls", page);
        if (page.size() == PAGE_ROWS) {
            answer.put("next_cursor", byPosition ? text(page.getLast(), "position") : "" + (skipped + PAGE_ROWS));
        }
        return json(200, answer);
    }

    private ObjectNode fenceOf(String caller) {
        String highest = Stream.concat(
                        rowsOf(caller).map(row -> text(row, "position")), Stream.ofNullable(leased.get(caller)))
                .reduce((one, next) ->
                        flaw == Flaw.LATEST_POSITION_COUNTS_AS_HIGHEST || next.compareTo(one) > 0 ? next : one)
                .orElse(null);
        return object().put("caller", caller)
                .put("fence", fences.get(caller))
                .put("highest", highest)
                .put("renewal", renewals.get(caller));
    }

    private Stream<ObjectNode> rowsOf(String caller) {
        return rows.stream().filter(row -> text(row, "caller").equals(caller));
    }

    /** Gives up the lock for a while, as a real adapter does between two statements or during a provider's call. */
    @SuppressWarnings("WaitNotInLoop")
    private void letOthersRun() {
        try {
            wait(flaw == null ? 5 : 50);
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    private static String text(JsonNode node, String field) {
        return node.path(field).asString("");
    }

    private static ObjectNode object() {
        return JsonMapper.shared().createObjectNode();
    }

    private static ObjectNode result(String result) {
        return object().put("result", result);
    }

    private static HttpResponse json(int status, Object body) {
        return HttpResponse.of(status, "application/json", JsonMapper.shared().writeValueAsBytes(body));
    }
}
