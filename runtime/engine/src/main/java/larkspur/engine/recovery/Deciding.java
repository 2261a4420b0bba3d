package larkspur.engine.recovery;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.engine.calls.LedgerSource;
import larkspur.engine.calls.Provider;
import larkspur.engine.fence.Origin;
import larkspur.engine.fence.Region;
import larkspur.engine.gate.Gate;
import larkspur.engine.transactions.Failures;
import larkspur.engine.v1.RecoveryReply;
import larkspur.platform.Feature;
import larkspur.platform.FileAbsent;
import larkspur.spi.Bytes;
import larkspur.spi.CallKey;
import larkspur.spi.Subject;
import larkspur.spi.v1.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * The third step of recovery, as one pass over the undecided subjects. For each it asks one provider after the other, closes the keys
 * that have no verdict, and has the rules decide. A subject that fails is left for the next pass, and so holds up no other.
 */
final class Deciding {
    /** For one shard. At a provider's usual latency that makes thousands a second, and the gates hold a node to what providers take. */
    private static final int MOST_AT_ONCE = 256;

    /** Each scan of the undecided subjects has a fixed cost, which this many share. */
    private static final int REFILL = 64;

    /** An order that is throttled this often in a row waits for the next pass. */
    private static final int MOST_THROTTLES = 3;

    private static final Duration GATE_POLL = Duration.ofMillis(5);
    private static final Duration GATE_POLL_WHILE_DOWN = Duration.ofMillis(100);
    private static final String OPERATION = "lookup";

    /** How a pass has ended, from best to worst. */
    enum Result {
        ALL_DECIDED,
        /** The undecided subjects got answers which can't be used, and may never get better ones. */
        SOME_UNUSABLE,
        /** A provider lists the undecided subjects' calls, but fails to close their keys. */
        SOME_UNCLOSED,
        SOME_UNANSWERED,
        /** A subject shows that the providers' lists have left calls out. */
        CALLS_MISSING,
        /** A provider has refused to close a key, since it no longer holds the shard's fence. */
        FENCED_OUT
    }

    private final Run run;
    private final Consumer<Result> then;
    /** By region. One that is missing may not be relied on, since it is not known to have the fence of each of its callers. */
    private final Map<String, Origin> origins = new HashMap<>();

    private final Set<String> formerRegions = new HashSet<>();
    private final Set<ByteString> underWay = new HashSet<>();
    /** By provider. */
    private final List<Queue<Inquiry>> ready = new ArrayList<>();

    private @Nullable ByteString cursor = ByteString.EMPTY;
    private Result result = Result.ALL_DECIDED;
    private boolean polling;
    private boolean over;

    /** One subject's way through the providers. */
    private static final class Inquiry {
        final Subject subject;
        final List<Verdict> calls = new ArrayList<>();
        final Set<String> closed = new HashSet<>();
        final List<Verdict> inDoubt = new ArrayList<>();

        @Nullable
        Verdict toClose;

        int provider;
        /** Among those of that provider which may have the subject's calls. */
        int region;

        int throttles;

        Inquiry(ByteString key) {
            this.subject = new Subject(key);
        }
    }

    Deciding(Run run, List<RecoveryReply> groups, Predicate<RecoveryReply.Caller> isFenced, Consumer<Result> then) {
        this.run = run;
        this.then = then;
        List<RecoveryReply.Caller> callers = groups.stream()
                .flatMap(group -> group.getCallersList().stream())
                .toList();
        callers.forEach(caller -> origins.put(caller.getRegion(), new Origin(caller.getName(), caller.getPosition())));
        callers.stream().filter(isFenced.negate()).forEach(caller -> origins.remove(caller.getRegion()));
        callers.stream()
                .filter(RecoveryReply.Caller::getFormer)
                .forEach(caller -> formerRegions.add(caller.getRegion()));
        run.providers.forEach(_ -> ready.add(new ArrayDeque<>()));
    }

    void advance() {
        if (over) {
            return;
        }
        if (underWay.size() <= MOST_AT_ONCE - REFILL) {
            refill();
        }
        for (int provider = ready.size() - 1; provider >= 0; provider--) {
            send(run.providers.get(provider), ready.get(provider));
        }
        if (underWay.isEmpty() && cursor == null) {
            over = true;
            then.accept(result);
        } else if (underWay.isEmpty()) {
            poll(GATE_POLL);
        }
    }

    private void refill() {
        List<ByteString> subjects = new ArrayList<>();
        int room = MOST_AT_ONCE - underWay.size();
        ByteString from = cursor;
        if (from == null) {
            return;
        }
        run.store.attempt(tx -> subjects.addAll(run.rules.takeAwaited(tx, room / 2)));
        List<ByteString> next = new ArrayList<>();
        if (run.store.attempt(tx -> next.addAll(run.rules.undecided(tx, from, room - subjects.size()))) == null) {
            cursor = next.isEmpty() ? null : Bytes.next(next.getLast());
            subjects.addAll(next);
        }
        for (ByteString key : subjects) {
            Inquiry inquiry = new Inquiry(key);
            Optional<String> unfenced = run.providers.stream()
                    .flatMap(source -> regionsOf(source, inquiry).stream())
                    .map(Region::name)
                    .filter(region -> !origins.containsKey(region))
                    .findFirst();
            if (unfenced.isPresent()) {
                note(Result.SOME_UNANSWERED, unfenced.get() + " has not taken this shard's fence");
                cursor = hasFencedRegionAtEachProvider() ? cursor : null;
            } else if (finishesTaking(key) && underWay.add(key)) {
                ready.getFirst().add(inquiry);
            }
        }
    }

    private boolean finishesTaking(ByteString subject) {
        RuntimeException failure = run.store.attempt(tx -> run.rules.finishTaking(tx, subject));
        if (failure != null) {
            noteFailure(failure);
        }
        return failure == null;
    }

    private boolean hasFencedRegionAtEachProvider() {
        return run.providers.stream()
                .allMatch(source ->
                        source.provider().regions().stream().anyMatch(region -> origins.containsKey(region.name())));
    }

    private void send(LedgerSource source, Queue<Inquiry> queue) {
        Gate.Circuit circuit = source.gate().circuit(OPERATION);
        while (!queue.isEmpty()) {
            Gate.Permit permit = circuit.tryAcquire(Gate.Lane.READ, queue.element().throttles);
            if (permit == null) {
                if (circuit.isDown()) {
                    run.waitFor(regionOf(source, queue.element()).name() + " answers no look-ups");
                }
                poll(circuit.isDown() ? GATE_POLL_WHILE_DOWN : GATE_POLL);
                return;
            }
            Inquiry inquiry = queue.remove();
            Consumer<Provider.Answer> callback = answer -> {
                permit.finish(Provider.resultOf(answer));
                if (run.isLive()) {
                    take(source, inquiry, answer);
                }
            };
            permit.sent();
            Region region = regionOf(source, inquiry);
            Origin origin = origins.get(region.name());
            if (inquiry.toClose == null || origin == null) {
                source.provider().at(region).lookUp(inquiry.subject, callback);
            } else {
                source.provider()
                        .at(region)
                        .closeAndLookUp(inquiry.subject, inquiry.toClose.getKey(), origin, callback);
            }
        }
    }

    private void take(LedgerSource source, Inquiry inquiry, Provider.Answer answer) {
        String region = regionOf(source, inquiry).name();
        inquiry.throttles = answer instanceof Provider.Throttled ? inquiry.throttles + 1 : 0;
        switch (answer) {
            case Provider.Listed listed -> take(inquiry, listed);
            case Provider.Throttled _
            when inquiry.throttles < MOST_THROTTLES ->
                ready.get(inquiry.provider).add(inquiry);
            case Provider.Unusable _, Provider.Pending _, Provider.InDoubt _
            when mayStayInDoubt(inquiry, !(answer instanceof Provider.InDoubt)) -> {
                inquiry.inDoubt.add(requireNonNull(inquiry.toClose));
                inquiry.toClose = null;
                ready.get(inquiry.provider).add(inquiry);
            }
            case Provider.InDoubt(String error)
            when inquiry.toClose != null ->
                giveUp(
                        inquiry,
                        Result.SOME_UNCLOSED,
                        region + " does not close the key "
                                + requireNonNull(inquiry.toClose).getKey() + ": " + error);
            case Provider.Pending _ ->
                giveUp(inquiry, Result.SOME_UNUSABLE, region + " is still working on a call of an order");
            case Provider.Unusable(String error) ->
                giveUp(inquiry, Result.SOME_UNUSABLE, region + " gives no usable answer about an order: " + error);
            case Provider.Refused(String error) ->
                giveUp(inquiry, Result.SOME_UNANSWERED, region + " is down: " + error);
            case Provider.InDoubt(String error) ->
                giveUp(inquiry, Result.SOME_UNANSWERED, region + " is down: " + error);
            case Provider.Fenced _ -> giveUp(inquiry, Result.FENCED_OUT, region + " holds another fence");
            default -> giveUp(inquiry, Result.SOME_UNANSWERED, region + " turns look-ups down");
        }
        advance();
    }

    private boolean mayStayInDoubt(Inquiry inquiry, boolean lasting) {
        return inquiry.toClose != null
                && run.rules.mayStayInDoubt(
                        Stream.concat(inquiry.inDoubt.stream(), Stream.of(inquiry.toClose))
                                .toList(),
                        lasting);
    }

    private void take(Inquiry inquiry, Provider.Listed listed) {
        if (inquiry.toClose != null) {
            inquiry.closed.add(inquiry.toClose.getKey());
        }
        // A call takes its next key only once the last can't execute, and one that has long been failing has thousands.
        Set<String> open = CallKey.lastTries(listed.unanswered().stream().map(Verdict::getKey));
        inquiry.toClose = listed.unanswered().stream()
                .filter(call -> open.contains(call.getKey())
                        && !inquiry.closed.contains(call.getKey())
                        && !inquiry.inDoubt.contains(call))
                .findFirst()
                .orElse(null);
        if (inquiry.toClose == null) {
            inquiry.calls.addAll(listed.verdicts());
            inquiry.calls.addAll(listed.unanswered());
            inquiry.closed.clear();
            inquiry.region++;
            if (inquiry.region
                    == regionsOf(run.providers.get(inquiry.provider), inquiry).size()) {
                inquiry.region = 0;
                inquiry.provider++;
            }
        }
        if (inquiry.provider < ready.size()) {
            ready.get(inquiry.provider).add(inquiry);
        } else {
            run.whenRoom(() -> decide(inquiry));
        }
    }

    private void decide(Inquiry inquiry) {
        ByteString key = inquiry.subject.key();
        if (inquiry.calls.stream().anyMatch(call -> !call.getAwaits().isEmpty())) {
            run.shownVersion = Feature.DISPATCH.firstVersion();
        }
        RuntimeException failure = run.store.attempt(tx -> {
            if (!run.rules.decide(
                    tx,
                    tx.subject(key),
                    inquiry.calls,
                    inquiry.inDoubt.stream().map(Verdict::getKey).collect(Collectors.toSet()))) {
                note(Result.CALLS_MISSING, "a provider's list lacks calls");
            }
        });
        if (failure != null) {
            noteFailure(failure);
        } else if (result == Result.ALL_DECIDED) {
            run.waitFor("");
        }
        underWay.remove(key);
        poll(GATE_POLL);
    }

    private void noteFailure(RuntimeException failure) {
        note(
                Result.SOME_UNUSABLE,
                failure instanceof FileAbsent
                        ? "an order waits for a file of old orders, which the node is fetching"
                        : "an order can't be decided: " + Failures.describe(failure));
    }

    private void giveUp(Inquiry inquiry, Result how, String reason) {
        underWay.remove(inquiry.subject.key());
        note(how, reason);
    }

    private void note(Result how, String reason) {
        if (how.compareTo(result) > 0) {
            result = how;
            run.waitFor(reason);
        }
    }

    private void poll(Duration wait) {
        if (!polling) {
            polling = true;
            run.after(wait, () -> {
                polling = false;
                advance();
            });
        }
    }

    private Region regionOf(LedgerSource source, Inquiry inquiry) {
        return regionsOf(source, inquiry).get(inquiry.region);
    }

    /** The subject's present region comes last, since it has the latest calls. */
    private List<Region> regionsOf(LedgerSource source, Inquiry inquiry) {
        int present = source.provider().regionOf(inquiry.subject);
        return source.provider().allRegions().stream()
                .filter(region -> region.number() == present || formerRegions.contains(region.name()))
                .sorted(Comparator.comparing(region -> region.number() == present))
                .toList();
    }
}
