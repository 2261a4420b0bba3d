package larkspur.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static larkspur.conformance.Violation.require;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import larkspur.transport.Batches;
import larkspur.transport.Headers;
import larkspur.transport.HttpRequest;

/** Batches, which an adapter need not take. They are spelled here from the manual, and not by the nodes' own code. */
final class BatchChecks {
    private static final String ROUTE = "POST /v1/batch";

    private BatchChecks() {}

    static void batches(Caller caller) {
        if (!caller.adapter.declares(Batches.ABILITY)) {
            return;
        }
        Operation operation = caller.calls.role().undoable().getFirst();
        Call closed = caller.calls.first(operation);
        Call sound = caller.calls.first(operation);
        caller.close(closed);
        List<Reply> replies = send(caller, caller.nextPosition(), List.of(closed, sound));
        requireLine(replies.getFirst(), replies.getFirst().result().equals("blocked"), "a closed key needs blocked");
        requireLine(
                replies.getLast(),
                replies.getLast().result().equals(operation.success),
                "a new call needs " + operation.success);
        caller.expect("a repeat of a call that came in a batch", sound, operation.success);

        Call fenced = caller.calls.first(operation);
        Reply refusal = send(caller, caller.nextPosition(caller.drawFence()), List.of(fenced))
                .getFirst();
        requireLine(refusal, refusal.isFencedBy(caller.fence()), "a call without its caller's fence needs 412");
    }

    /** A rate limit breaks no rule. */
    private static void requireLine(Reply line, boolean holds, String need) {
        require(holds || line.asksToWait(), "in a batch, %s, but got %s", need, line);
    }

    /** Returns the answers in the order of the calls. */
    private static List<Reply> send(Caller caller, String position, List<Call> calls) {
        String lines = calls.stream()
                .map(call -> "%s idempotency-key=%s %s\n"
                        .formatted(
                                call.operation(),
                                call.key(),
                                new String(caller.request(call, position).body(), UTF_8)))
                .collect(Collectors.joining());
        Headers headers =
                Headers.of("caller", caller.name, "position", position, "content-type", "text/plain; charset=utf-8");
        Reply whole = caller.adapter.send(HttpRequest.post("/v1/batch", headers, lines.getBytes(UTF_8)));
        require(
                whole.status() == 200 && whole.text().endsWith("\n"),
                "%s needs 200 and whole lines, but got %s",
                ROUTE,
                whole);

        List<Reply> replies = new ArrayList<>();
        for (int index = 0; index < calls.size(); index++) {
            String pattern = index + " [2-5][0-9][0-9] .*";
            List<String[]> own = Arrays.stream(whole.text().split("\n", -1))
                    .filter(line -> line.matches("(?s)" + pattern))
                    .map(line -> line.split(" ", 3))
                    .toList();
            require(
                    own.size() == 1,
                    "%s needs one line like '%d 200 {...}' for each call, but got %s",
                    ROUTE,
                    index,
                    whole);
            replies.add(new Reply(Integer.parseInt(own.getFirst()[1]), whole.headers(), own.getFirst()[2]));
        }
        return replies;
    }
}
