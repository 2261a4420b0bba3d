package larkspur.conformance;

import static larkspur.conformance.Violation.require;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import larkspur.transport.Headers;
import larkspur.transport.HttpRequest;
import larkspur.transport.Urls;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Stands in for one group of a cluster, under a name of its own. It can therefore touch no fence or position of a real one. */
final class Caller {
    /** Adapters know the check's callers by this, and no cluster's lineage can spell it. */
    static final String PREFIX = "check-provider/";

    final String name = PREFIX + Calls.randomHex();
    final AdapterClient adapter;
    final Calls calls;

    private final Map<String, Call> sent = new ConcurrentHashMap<>();
    private final AtomicInteger fencesDrawn = new AtomicInteger();
    private final AtomicLong index = new AtomicLong();
    private volatile String fence = "";

    Caller(AdapterClient adapter, Calls calls) {
        this.adapter = adapter;
        this.calls = calls;
    }

    /** The last one that the adapter has taken. */
    String fence() {
        return fence;
    }

    /** Fences have a cluster's form, since a node reads those of all callers when it is given a new address. */
    String drawFence() {
        return "00000000-%08x-%s".formatted(fencesDrawn.incrementAndGet(), Calls.randomHex());
    }

    String nextPosition() {
        return nextPosition(fence);
    }

    String nextPosition(String under) {
        return "%s-00000001-%016x".formatted(under, index.incrementAndGet());
    }

    void installFirstFence() {
        requireInstalled("a caller's first fence", drawFence(), List.of(""), "");
    }

    void requireInstalled(String subject, String next, List<String> replaces, String upTo) {
        Reply reply = install(next, replaces, upTo);
        require(
                reply.status() == 200 && reply.field("fence").equals(next),
                "%s needs 200 and that fence, but got %s",
                subject,
                reply);
    }

    Reply install(String next, List<String> replaces, String upTo) {
        ObjectNode body = JsonMapper.shared().createObjectNode();
        body.put("caller", name)
                .put("fence", next)
                .putPOJO("replaces", replaces)
                .put("up_to", upTo);
        Reply reply = adapter.send(AdapterClient.post("fence", Headers.NONE, body));
        if (reply.status() == 200) {
            fence = next;
        }
        return reply;
    }

    Reply send(Call call) {
        return send(call, nextPosition());
    }

    Reply send(Call call, String position) {
        return adapter.send(request(call, position));
    }

    Reply sendOnce(Call call, Duration timeout) {
        return adapter.sendOnce(request(call, nextPosition()), timeout);
    }

    Reply succeed(Call call) {
        return expect(call.toString(), call, call.operation().success);
    }

    Reply expect(String subject, Call call, String result) {
        Reply reply = send(call);
        require(reply.result().equals(result), "%s needs the result '%s', but got %s", subject, result, reply);
        return reply;
    }

    HttpRequest request(Call call, String position, String... moreHeaders) {
        sent.putIfAbsent(call.key(), call);
        Headers headers = stamp(position).with("idempotency-key", call.key()).with(Headers.of(moreHeaders));
        return AdapterClient.post(call.operation().toString(), headers, call.body());
    }

    List<Call> sent() {
        return List.copyOf(sent.values());
    }

    LookUp lookUp(String order) {
        return new LookUp(adapter.send(
                AdapterClient.post("lookup", Headers.NONE, calls.sample().naming(order))));
    }

    LookUp close(Call call) {
        return close(call, nextPosition());
    }

    LookUp close(Call call, String position) {
        ObjectNode body = calls.sample().naming(call.order()).put("close", call.key());
        return new LookUp(adapter.send(AdapterClient.post("lookup", stamp(position), body)));
    }

    Reply askForFences(String prefix) {
        return adapter.get("/v1/fences?prefix=" + Urls.segment(prefix));
    }

    static List<JsonNode> fencesIn(Reply reply) {
        return reply.list("fences", "GET /v1/fences");
    }

    /** This caller's entry in the list of fences. */
    JsonNode listedFence() {
        List<JsonNode> listed = fencesIn(askForFences(name));
        require(
                listed.size() == 1
                        && listed.getFirst().path("caller").asString("").equals(name),
                "GET /v1/fences must list just the caller that has the prefix %s, but has %d entries",
                name,
                listed.size());
        return listed.getFirst();
    }

    Reply page(String after, String cursor, String filter) {
        return adapter.get(
                "/v1/calls?caller=%s&after=%s&cursor=%s".formatted(Urls.segment(name), after, Urls.segment(cursor))
                        + filter);
    }

    /** All pages. */
    List<JsonNode> listedCalls(String after) {
        return listedCalls(after, "");
    }

    /** @param filter the end of the query */
    List<JsonNode> listedCalls(String after, String filter) {
        List<JsonNode> rows = new ArrayList<>();
        Set<String> cursors = new HashSet<>();
        String cursor = "";
        do {
            Reply page = page(after, cursor, filter);
            rows.addAll(page.list("calls", "GET /v1/calls"));
            cursor = page.field("next_cursor");
            // No list needs more pages than there were requests.
            require(
                    cursors.add(cursor) && cursors.size() <= sent.size() + index.get() + 1,
                    "the pages of GET /v1/calls never end");
        } while (!cursor.isEmpty());
        return rows;
    }

    private Headers stamp(String position) {
        return Headers.of("caller", name, "position", position);
    }
}
