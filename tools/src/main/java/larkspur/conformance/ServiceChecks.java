package larkspur.conformance;

import static java.util.Objects.requireNonNullElse;
import static larkspur.conformance.Violation.require;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.transport.Headers;

/** What an adapter owes apart from any order. */
final class ServiceChecks {
    private static final Duration TOLERATED_SKEW = Duration.ofSeconds(10);

    private ServiceChecks() {}

    static void health(Caller caller) {
        Stream.concat(caller.calls.role().operations().stream(), Stream.of("lookup"))
                .forEach(route -> {
                    Reply reply = caller.adapter.get("/v1/" + route);
                    require(reply.status() == 200, "GET /v1/%s needs 200, but got %s", route, reply);
                });
    }

    static void declaration(Caller caller) {
        Reply reply = caller.adapter.get("/v1/adapter");
        List<String> declared = reply.list("abilities", "GET /v1/adapter").stream()
                .map(name -> name.asString(""))
                .toList();
        List<String> missing = caller.calls.role().abilities().stream()
                .filter(name -> !declared.contains(name))
                .toList();
        require(missing.isEmpty(), "it does not declare %s, so a cluster at version 6 sends it no call", missing);
        String id = reply.field("id");
        require(
                id.matches("[A-Za-z0-9_-]{1,64}"),
                "its id must be 1 to 64 letters, digits, hyphens or underscores: %s",
                reply);
        require(
                caller.adapter.get("/v1/adapter").field("id").equals(id)
                        && caller.askForFences(caller.name).field("adapter_id").equals(id),
                "its id %s must be in every answer to GET /v1/adapter, and as adapter_id in GET /v1/fences",
                id);
    }

    static void date(Caller caller) {
        Duration skew = Duration.between(adaptersTime(caller), Instant.now()).abs();
        require(
                skew.compareTo(TOLERATED_SKEW) <= 0,
                "its Date is %d s away from this machine's clock",
                skew.toSeconds());
    }

    static Instant adaptersTime(Caller caller) {
        String date = caller.adapter.get("/v1/fences?prefix=none").headers().get("date");
        try {
            return DateTimeFormatter.RFC_1123_DATE_TIME.parse(requireNonNullElse(date, ""), Instant::from);
        } catch (DateTimeException _) {
            throw new Violation("the answer to GET /v1/fences has no readable Date header");
        }
    }

    static void credential(Caller caller) {
        for (String key : List.of("", "wrong-" + Calls.randomHex())) {
            Caller stranger = new Caller(caller.adapter.withKey(key), caller.calls);
            Call note = caller.calls.note("cancelled");
            Map<String, Reply> replies = new LinkedHashMap<>();
            replies.put("fence", stranger.install(stranger.drawFence(), List.of(""), ""));
            replies.put("adapter", stranger.adapter.get("/v1/adapter"));
            replies.put("fences", stranger.adapter.get("/v1/fences?prefix=none"));
            replies.put("calls", stranger.page("", "", ""));
            replies.put("lookup", stranger.lookUp(note.order()).reply());
            for (Call call : caller.calls.oneOfEach()) {
                replies.put(
                        call.operation().toString(),
                        stranger.adapter.send(caller.request(call, caller.nextPosition())));
            }
            replies.forEach((route, reply) -> require(
                    reply.status() == 401,
                    "/v1/%s with %s key needs 401, but got %s",
                    route,
                    key.isEmpty() ? "no" : "a wrong",
                    reply));
        }
    }

    /** Each run leaves its fences, so in time they outgrow one answer. A cluster's callers begin with its id, which is hexadecimal. */
    private static boolean hasClustersFence(Caller caller, String prefix) {
        Reply reply = caller.askForFences(prefix);
        if (reply.wasTooLarge()) {
            return !Caller.PREFIX.startsWith(prefix)
                    || IntStream.range(0, 16)
                            .anyMatch(digit -> hasClustersFence(caller, prefix + Integer.toHexString(digit)));
        }
        return Caller.fencesIn(reply).stream()
                .filter(entry -> !entry.path("fence").asString("").isEmpty())
                .anyMatch(entry -> !entry.path("caller").asString("").startsWith(Caller.PREFIX));
    }

    static void earlierReleases(Caller caller) {
        boolean fenced = hasClustersFence(caller, "");
        Call note = caller.calls.note("cancelled");
        Reply reply = caller.adapter.send(AdapterClient.post(
                note.operation().toString(), Headers.of("idempotency-key", note.key()), note.body()));
        if (fenced) {
            require(
                    reply.status() == 400,
                    "a cluster has a fence here, so a call with no Position needs 400, but got %s",
                    reply);
        } else {
            require(
                    reply.hasVerdict(),
                    "only callers under %s have fences, so a call with no Position must be served, but got %s",
                    Caller.PREFIX,
                    reply);
        }
    }
}
