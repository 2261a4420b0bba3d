package larkspur.conformance;

import static larkspur.conformance.Violation.require;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** The list of calls, from which a recovery learns what a restore has lost. */
final class ListChecks {
    /** With the longest keys, these can't fit into the 256 KiB of one page. */
    private static final int MANY_CALLS = 600;

    private static final int LONGEST_KEY = 255;
    private static final int LONGEST_MEMO = 4096;
    private static final List<String> KEPT_FIELDS =
            List.of("order", "customer", "amount", "currency", "client_key_digest", "reason");

    private ListChecks() {}

    static void rows(Caller caller) {
        List<Call> calls = new ArrayList<>(caller.calls.oneOfEach());
        calls.add(caller.calls.note("dismissed"));
        String after = "";
        for (Call call : calls) {
            String position = caller.nextPosition();
            Reply reply = caller.send(call, position);
            JsonNode row = rowAt(caller, after, position, call.toString());
            require(call.matches(row), "%s is listed as %s", call, row);
            for (String field : KEPT_FIELDS) {
                require(
                        row.path(field)
                                .asString("")
                                .equals(call.body().path(field).asString("")),
                        "the list has lost or changed the %s of %s: %s",
                        field,
                        call,
                        row);
            }
            require(
                    LookUp.verdictIn(row.path("verdict")).equals(LookUp.verdictIn(reply.json())),
                    "%s got %s, but is listed as %s",
                    call,
                    reply,
                    row);
            after = position;
        }

        Call blocked = caller.calls.note("cancelled");
        String closedAt = caller.nextPosition();
        caller.close(blocked, closedAt);
        JsonNode closing = rowAt(caller, after, closedAt, "a look-up that closed a key");
        require(
                closing.path("operation").asString("").equals("lookup")
                        && closing.path("key").asString("").equals(blocked.key()),
                "a look-up must be listed as 'lookup' with the key that it closed, but is listed as %s",
                closing);
        FenceChecks.requireListed(caller, caller.fence(), closedAt);

        String blockedAt = caller.nextPosition();
        caller.send(blocked, blockedAt);
        JsonNode row = rowAt(caller, closedAt, blockedAt, "a call with no verdict");
        require(blocked.matches(row), "%s is listed as %s", blocked, row);
    }

    static void memos(Caller caller) {
        String memo = ("-_" + Calls.randomHex()).repeat(LONGEST_MEMO).substring(0, LONGEST_MEMO);
        Call blocked = caller.calls.note("cancelled").with("memo", memo);
        caller.close(blocked);
        List<Call> answered = List.of(
                caller.calls.note("cancelled").with("memo", memo),
                caller.calls.first(caller.calls.role().undoable().getFirst()).with("memo", memo));
        for (Call call : answered) {
            Reply reply = caller.send(call);
            require(reply.hasVerdict(), "%s with a memo of %d characters got %s", call, LONGEST_MEMO, reply);
            requireMemo(caller.lookUp(call.order()).verdicts(), call, "a look-up's verdicts");
        }
        caller.send(blocked);
        requireMemo(caller.lookUp(blocked.order()).reply().list("unanswered", "a look-up"), blocked, "'unanswered'");
        List<JsonNode> rows = caller.listedCalls("");
        Stream.concat(answered.stream(), Stream.of(blocked)).forEach(call -> requireMemo(rows, call, "GET /v1/calls"));
    }

    private static void requireMemo(List<JsonNode> entries, Call call, String where) {
        require(
                entries.stream()
                        .anyMatch(entry -> call.matches(entry)
                                && entry.path("memo").equals(call.body().path("memo"))),
                "the memo of %s is lost or changed in %s",
                call,
                where);
    }

    static void erasures(Caller caller) {
        Call erasure = caller.calls.note("erased");
        Stream.of(caller.calls.note("cancelled"), erasure, caller.calls.note("dismissed"))
                .forEach(caller::send);
        List<JsonNode> rows = caller.listedCalls("", "&reason=erased");
        require(
                !rows.isEmpty() && rows.stream().allMatch(erasure::matches),
                "GET /v1/calls with reason=erased must list only %s, but has %s",
                erasure,
                rows);
    }

    /** All calls share a position, so a cursor that is only a position skips some or never ends. */
    static void pages(Caller caller) {
        String position = caller.nextPosition();
        List<Call> notes = Stream.generate(() -> caller.calls.note("cancelled"))
                .limit(MANY_CALLS)
                .map(note -> new Call(
                        note.operation(),
                        note.key() + "x".repeat(LONGEST_KEY - note.key().length()),
                        note.body()))
                .toList();
        Race.run(
                        Duration.ZERO,
                        notes.stream()
                                .<Supplier<Reply>>map(note -> () -> caller.send(note, position))
                                .toList())
                .forEach(reply ->
                        require(reply.hasVerdict(), "a note with a key of %d characters got %s", LONGEST_KEY, reply));
        List<JsonNode> rows = caller.listedCalls("");
        long missing = notes.stream()
                .filter(note -> rows.stream().noneMatch(note::matches))
                .count();
        require(
                missing == 0,
                "the pages of GET /v1/calls leave out %d of %d calls that share a position",
                missing,
                MANY_CALLS);
    }

    /** A request that had to be sent again has several rows. */
    private static JsonNode rowAt(Caller caller, String after, String position, String subject) {
        List<JsonNode> rows = caller.listedCalls(after);
        require(!rows.isEmpty(), "GET /v1/calls leaves out %s", subject);
        for (JsonNode row : rows) {
            require(
                    row.path("position").asString("").equals(position),
                    "only the position %s is above '%s', but GET /v1/calls has %s",
                    position,
                    after,
                    row);
        }
        return rows.getLast();
    }
}
