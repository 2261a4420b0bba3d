package larkspur.conformance;

import static larkspur.conformance.Violation.require;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import tools.jackson.databind.JsonNode;

/** Installing fences, and refusing the calls of an old copy of a cluster. */
final class FenceChecks {
    /** On PostgreSQL a missing lock showed within 7 rounds (journal/check-provider.md). The rest is for narrower races. */
    private static final int ROUNDS = 100;

    private static final int ROUNDS_PER_REAL_CALL = 10;
    private static final int RIVALS = 4;

    private FenceChecks() {}

    static void installing(Caller caller) {
        String first = caller.fence();
        String lower = caller.nextPosition();
        String highest = caller.nextPosition();
        // Calls can overtake each other, so the last one to arrive need not be the highest.
        caller.send(caller.calls.note("cancelled"), highest);
        caller.send(caller.calls.note("cancelled"), lower);
        requireListed(caller, first, highest);
        caller.requireInstalled("a repeated fence", first, List.of(""), "");

        String next = caller.drawFence();
        BiConsumer<String, Reply> requireRefused = (subject, reply) -> {
            require(
                    reply.isFencedBy(first) && reply.field("highest").equals(highest),
                    "%s needs 412 with the caller's fence and highest position, but got %s",
                    subject,
                    reply);
            requireListed(caller, first, highest);
        };
        requireRefused.accept(
                "a fence that replaces only others", caller.install(next, List.of("", caller.drawFence()), highest));
        requireRefused.accept(
                "a fence whose up_to is below a stored position", caller.install(next, List.of(first), lower));
        requireRefused.accept("a fence with an empty up_to, after calls,", caller.install(next, List.of(first), ""));

        caller.requireInstalled(
                "a fence whose up_to is the highest position", next, List.of(caller.drawFence(), first), highest);
        requireListed(caller, next, highest);
    }

    static void oldCallers(Caller caller) {
        String old = caller.fence();
        caller.requireInstalled("a second fence", caller.drawFence(), List.of(old), "");
        for (String wrong : List.of(old, caller.drawFence())) {
            for (Call call : caller.calls.oneOfEach()) {
                Reply reply = caller.send(call, caller.nextPosition(wrong));
                require(
                        reply.isFencedBy(caller.fence()),
                        "%s under another fence needs 412 with the caller's own, but got %s",
                        call,
                        reply);
                require(
                        caller.lookUp(call.order()).verdicts().isEmpty(),
                        "%s got 412, and executed all the same",
                        call);
            }
        }
        Call note = caller.calls.note("cancelled");
        Reply closing = caller.close(note, caller.nextPosition(old)).reply();
        require(
                closing.isFencedBy(caller.fence()),
                "a look-up that closes a key under an old fence needs 412, but got %s",
                closing);
        require(caller.listedCalls("").isEmpty(), "requests that got 412 are in the list of calls");
        caller.expect("a call whose key only a refused look-up has closed", note, "nothing");

        Caller unknown = new Caller(caller.adapter, caller.calls);
        Reply reply = unknown.send(caller.calls.note("cancelled"), unknown.nextPosition(caller.fence()));
        require(
                reply.isFencedBy(""),
                "a call of a caller with no fence needs 412 and \"fence\": null, but got %s",
                reply);
    }

    static void racingCalls(Caller caller) {
        for (int round = 1; round <= ROUNDS; round++) {
            Call call = round % ROUNDS_PER_REAL_CALL == 0
                    ? caller.calls.first(caller.calls.role().undoable().getFirst())
                    : caller.calls.note("cancelled");
            Duration usual = Race.time(() -> caller.expect("a note", caller.calls.note("cancelled"), "nothing"));
            String old = caller.fence();
            String upTo = caller.nextPosition();
            String above = caller.nextPosition();
            List<Reply> replies = Race.run(
                    usual.dividedBy(1L << (round % 4)),
                    List.of(
                            () -> caller.send(call, above),
                            () -> caller.install(caller.drawFence(), List.of(old), upTo)));
            Reply called = replies.getFirst();
            Reply fenced = replies.getLast();
            require(
                    (called.status() == 200 && fenced.status() == 412)
                            || (called.status() == 412 && fenced.status() == 200),
                    "of a fence and a call above its up_to, one needs 200 and the other 412. In round %d the call got %s, and the fence %s",
                    round,
                    called,
                    fenced);
            require(
                    fenced.status() == 412 || caller.listedCalls(upTo).isEmpty(),
                    "a fence was installed, but a call above its up_to is stored");
        }
    }

    static void racingFences(Caller caller) {
        for (int round = 1; round <= ROUNDS / 2; round++) {
            raceFences(caller);
            // A caller's first fence has no row to lock. Each such caller stays in the adapter for good, so there are
            // few.
            if (round % ROUNDS_PER_REAL_CALL == 0) {
                raceFences(new Caller(caller.adapter, caller.calls));
            }
        }
    }

    private static void raceFences(Caller caller) {
        List<String> replaces = List.of(caller.fence());
        List<Reply> replies = Race.run(
                Duration.ZERO, Collections.nCopies(RIVALS, () -> caller.install(caller.drawFence(), replaces, "")));
        require(
                replies.stream().filter(reply -> reply.status() == 200).count() == 1
                        && replies.stream()
                                .allMatch(reply -> reply.status() == 200 || reply.isFencedBy(caller.fence())),
                "of %d fences that replace the same one, one needs 200 and the rest 412 with the winner, but they got %s",
                RIVALS,
                replies);
        requireListed(caller, caller.fence(), "");
    }

    static void requireListed(Caller caller, String fence, String highest) {
        JsonNode listed = caller.listedFence();
        require(
                listed.path("fence").asString("").equals(fence)
                        && listed.path("highest").asString("").equals(highest),
                "GET /v1/fences needs the fence %s and the highest position '%s', but has %s",
                fence,
                highest,
                listed);
    }

    static void lostRows(Caller caller) {
        String kept = caller.nextPosition();
        caller.send(caller.calls.note("cancelled"), kept);
        Reply sound = sendAfter(caller, kept);
        require(sound.hasVerdict(), "a call whose Answered names a stored position got %s", sound);
        Reply reply = sendAfter(caller, caller.nextPosition());
        require(
                reply.isFencedBy(""),
                "a call whose Answered names no stored position needs 412 and no fence, but got %s",
                reply);
        Reply later = caller.send(caller.calls.note("cancelled"));
        require(later.isFencedBy(""), "that caller's fence must stay dropped, but its next call got %s", later);
    }

    private static Reply sendAfter(Caller caller, String answered) {
        return caller.adapter.send(
                caller.request(caller.calls.note("cancelled"), caller.nextPosition(), "answered", answered));
    }
}
