package larkspur.archive;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import larkspur.archive.ShardRollCall.Findings;
import larkspur.archive.SweepBatch.File;
import larkspur.platform.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Holds a {@link ShardRollCall} of each led shard from time to time, and knows from that whether every file has two copies. It mostly reads
 * listings and no files, so it finds a loss far sooner than the {@link Scrubber}.
 */
final class RollCall {
    private static final Duration POLL = Duration.ofSeconds(1);
    private static final Duration LEAST_REST = Duration.ofMinutes(1);

    /** Stores bill each listing, and a large archive takes many. */
    private static final int RESTS_TO_WORK = 100;

    /** While the health report warns, a roll call is repeated this many times sooner. */
    private static final int HURRY_WHEN_UNSURE = 10;

    /** Below it, a shard's other leaders may be of a release that writes no second copies. */
    private static final int VERSION_AT_WHICH_ALL_COPY = 6;

    private static final Duration LONGEST_REST = Duration.ofHours(1);

    private final Loop loop;
    private final Intakes intakes;
    private final Labels labels;
    private final StoreWorker worker;
    private final Consumer<File> onLoss;

    /** By shard, those of its latest roll call that came to an end. */
    private final Map<Integer, Findings> findings = new HashMap<>();

    private @Nullable ShardRollCall inHand;
    private long beganNanos;
    private long endedNanos;
    private long restNanos;
    private boolean unfinished;
    private Optional<Home> lastHome = Optional.empty();

    /** @param onLoss is given each file of orders that a shard needs, and that could not be mended */
    RollCall(Loop loop, Intakes intakes, Labels labels, StoreWorker worker, Consumer<File> onLoss) {
        this.loop = loop;
        this.intakes = intakes;
        this.labels = labels;
        this.worker = worker;
        this.onLoss = onLoss;
        this.endedNanos = loop.nanoTime();
    }

    void rest() {
        loop.schedule(POLL, () -> {
            if (isDue()) {
                unfinished = false;
                lastHome = labels.usable();
                beganNanos = loop.nanoTime();
                visitFrom(0);
            } else {
                rest();
            }
        });
    }

    private boolean isDue() {
        long restedNanos = loop.nanoTime() - endedNanos;
        long hurriedNanos = restNanos / HURRY_WHEN_UNSURE;
        boolean isUnsure = isUnsureOfCopies();
        if (restedNanos >= LEAST_REST.toNanos()
                && (unfinished
                        || !labels.usable().equals(lastHome)
                        || restedNanos >= (uncopiedFiles() > 0 ? hurriedNanos : restNanos))) {
            return true;
        }
        return isUnsure && labels.usable().isPresent() && (!unfinished || restedNanos >= hurriedNanos);
    }

    /** Whether this node leads a shard whose files it has not yet compared in the two stores that the settings name. */
    boolean isUnsureOfCopies() {
        forgetOutdated();
        return hasTwoStores()
                && IntStream.range(0, intakes.shards())
                        .anyMatch(shard -> intakes.leads(shard) && !findings.containsKey(shard));
    }

    /** At least so many files are known to have one copy, and are about to get their second. */
    int singleCopies() {
        return inHand == null ? 0 : inHand.singleCopies();
    }

    /** So many files that the led shards need could not be given two readable copies. */
    int uncopiedFiles() {
        forgetOutdated();
        return hasTwoStores()
                ? findings.values().stream()
                        .mapToInt(found -> found.uncopied().size())
                        .sum()
                : 0;
    }

    private boolean hasTwoStores() {
        return labels.places().hasSecondCopies() && !labels.places().archive().equals(StoreAddress.NONE);
    }

    private void forgetOutdated() {
        boolean othersCopy = intakes.clusterVersion() >= VERSION_AT_WHICH_ALL_COPY;
        findings.entrySet().removeIf(entry -> {
            Findings found = entry.getValue();
            boolean outlastsTheLead = othersCopy && found.uncopied().isEmpty();
            return !found.places().equals(labels.places()) || !(outlastsTheLead || intakes.leads(entry.getKey()));
        });
    }

    private void visitFrom(int first) {
        inHand = null;
        for (int shard = first; shard < intakes.shards(); shard++) {
            if (intakes.leads(shard)) {
                visit(shard);
                return;
            }
        }
        endedNanos = loop.nanoTime();
        restNanos = Math.min(RESTS_TO_WORK * (endedNanos - beganNanos), LONGEST_REST.toNanos());
        rest();
    }

    private void visit(int shard) {
        Optional<Home> home = labels.usable();
        if (home.isEmpty()) {
            unfinished = true;
            visitFrom(shard + 1);
            return;
        }
        forgetOutdated();
        inHand = new ShardRollCall(
                loop, intakes, worker, home.get(), () -> labels.usable().equals(home), shard, onLoss, found -> {
                    found.ifPresentOrElse(all -> findings.put(shard, all), () -> unfinished = true);
                    visitFrom(shard + 1);
                });
        inHand.begin(Optional.ofNullable(findings.get(shard)));
    }
}
