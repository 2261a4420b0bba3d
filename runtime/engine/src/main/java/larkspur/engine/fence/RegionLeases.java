package larkspur.engine.fence;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import larkspur.platform.Loop;
import larkspur.spi.Position;
import org.jspecify.annotations.Nullable;

/**
 * One node's leases at one region. It renews them all in one request, and tells a group that starts whether an earlier lease has run out.
 *
 * <p>The adapter keeps no time. It numbers the renewals, and each answer has the latest number. A lease has run out once this node has had
 * answers for {@link #LENGTH} since it first saw a number at or above that lease's. Time in which the region does not answer doesn't count,
 * because the lease's holder could not renew it then either. So the rule needs only the rate of this node's steady clock.
 */
public final class RegionLeases {
    /** A holder is silent for at most one {@link #PERIOD} and one election. The rest is slack. */
    public static final Duration LENGTH = Duration.ofSeconds(4);

    /** How often leases are renewed when no position has changed, and how often a region that fails is asked. */
    static final Duration PERIOD = Duration.ofSeconds(1);

    /** How soon a new position is sent. It bounds the writes of which no witness has heard. */
    private static final Duration BEAT = Duration.ofMillis(200);

    /** Whoever has a lease here. */
    interface Holder {
        String caller();

        /** Whether it has a position that it has yet to send. */
        boolean hasNews();

        /** The position for a renewal that leaves now. */
        Position renewing();

        /** Takes what the region had stored before that renewal, or nothing if the request failed. */
        void hear(Position sent, long sentNanos, Optional<Witness.LeaseState> before);

        /** Runs at each beat, also while no answer comes. */
        default void beat() {}
    }

    /** The latest number in an answer, and for how long the region had been answering by then. */
    private record Sighting(long renewal, long answeredNanos) {}

    private record Waiter(long renewal, Consumer<Optional<String>> then) {}

    private final Loop loop;
    private final Witness witness;
    private final Set<Holder> holders = new LinkedHashSet<>();
    private final List<Waiter> waiters = new ArrayList<>();

    /** Those of the last {@link #LENGTH} of answers. */
    private final Deque<Sighting> recent = new ArrayDeque<>();

    /** No lease with a number up to this one's has been renewed for {@link #LENGTH}. */
    private @Nullable Sighting runOut;

    private long answeredNanos;
    private long lastOutcomeNanos;
    private long sentNanos;
    private long requests;
    private long latestAnswered;
    private boolean failing;
    private boolean keepsNoLeases;
    private boolean beating;
    private boolean stopped;

    RegionLeases(Loop loop, Witness witness) {
        this.loop = loop;
        this.witness = witness;
        this.lastOutcomeNanos = loop.nanoTime();
        this.sentNanos = loop.nanoTime() - PERIOD.toNanos();
        wake();
    }

    /** Its first renewal leaves at once, since that shows whether an earlier leader has written more than this one knows. */
    void add(Holder holder) {
        holders.add(holder);
        loop.execute(this::sendIfDue);
        wake();
    }

    void remove(Holder holder) {
        holders.remove(holder);
    }

    /**
     * Whether a lease has run out, if a request that leaves now finds it with this number or a lower one.
     *
     * @return the highest such number, or -1 if this node has not watched the region for long enough
     */
    long runOutThrough() {
        return runOut != null ? runOut.renewal : keepsNoLeases ? 0 : -1;
    }

    /** Calls back once {@link #runOutThrough} has reached the number, or with the error if a request fails before that. */
    void awaitRunOut(long renewal, Consumer<Optional<String>> then) {
        if (renewal <= runOutThrough()) {
            loop.execute(() -> then.accept(Optional.empty()));
        } else {
            waiters.add(new Waiter(renewal, then));
            wake();
        }
    }

    /** Sends nothing from now on. */
    void stop() {
        stopped = true;
    }

    private void wake() {
        if (!beating) {
            beating = true;
            scheduleBeat();
        }
    }

    /** On the beat of the stores' upkeep, so that an idle node wakes once for both. */
    private void scheduleBeat() {
        loop.schedule(Duration.ofNanos(BEAT.toNanos() - Math.floorMod(loop.nanoTime(), BEAT.toNanos())), this::beat);
    }

    private void beat() {
        beating = !stopped && (!holders.isEmpty() || !waiters.isEmpty() || runOutThrough() < 0);
        if (!beating) {
            return;
        }
        scheduleBeat();
        List.copyOf(holders).forEach(Holder::beat);
        sendIfDue();
    }

    private void sendIfDue() {
        boolean isPrompt = latestAnswered == requests && !failing && !keepsNoLeases;
        boolean isUrgent = !waiters.isEmpty() || holders.stream().anyMatch(Holder::hasNews);
        if ((isPrompt && isUrgent)
                || loop.nanoTime() - sentNanos > PERIOD.minus(BEAT.dividedBy(2)).toNanos()) {
            send();
        }
    }

    private void send() {
        Map<Holder, Position> sent = new LinkedHashMap<>();
        Map<String, Position> byCaller = new LinkedHashMap<>();
        for (Holder holder : holders) {
            sent.put(holder, holder.renewing());
            byCaller.put(holder.caller(), sent.get(holder));
        }
        long request = ++requests;
        long atNanos = loop.nanoTime();
        sentNanos = atNanos;
        witness.renew(byCaller, answer -> {
            // An answer that has been overtaken says nothing new.
            if (request > latestAnswered) {
                latestAnswered = request;
                count(answer);
                Map<String, Witness.LeaseState> before =
                        answer instanceof Witness.Renewed renewed ? renewed.before() : Map.of();
                sent.forEach((holder, position) -> {
                    if (holders.contains(holder)) {
                        holder.hear(position, atNanos, Optional.ofNullable(before.get(holder.caller())));
                    }
                });
                tellWaiters(answer instanceof Witness.Failed(String error) ? Optional.of(error) : Optional.empty());
            }
        });
    }

    private void count(Witness.RenewAnswer answer) {
        long sinceLast = loop.nanoTime() - lastOutcomeNanos;
        lastOutcomeNanos = loop.nanoTime();
        failing = answer instanceof Witness.Failed;
        keepsNoLeases = answer instanceof Witness.KeepsNoLeases;
        if (answer instanceof Witness.Renewed renewed) {
            if (!recent.isEmpty() && renewed.renewal() < recent.getLast().renewal) {
                // The adapter's database has been restored or replaced, so its earlier numbers mean nothing.
                recent.clear();
                runOut = null;
            }
            // A long gap is an outage of the region or a pause of this node.
            answeredNanos += Math.min(sinceLast, PERIOD.plus(BEAT).toNanos());
            recent.add(new Sighting(renewed.renewal(), answeredNanos));
            while (answeredNanos - recent.getFirst().answeredNanos >= LENGTH.toNanos()) {
                runOut = recent.removeFirst();
            }
        }
    }

    private void tellWaiters(Optional<String> error) {
        List<Waiter> due = waiters.stream()
                .filter(waiter -> error.isPresent() || keepsNoLeases || waiter.renewal <= runOutThrough())
                .toList();
        waiters.removeAll(due);
        due.forEach(waiter -> waiter.then.accept(
                waiter.renewal <= runOutThrough()
                        ? Optional.empty()
                        : error.or(() -> Optional.of("it lists a lease, and does not serve /v1/leases"))));
    }
}
