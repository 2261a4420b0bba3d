package larkspur.archive;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import larkspur.archive.v1.Index;
import larkspur.archive.v1.Run;
import larkspur.intake.orders.OrderKeys;
import larkspur.intake.v1.ArchiveRequest;
import larkspur.intake.v1.Lookup;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Slice;
import larkspur.platform.Loop;
import larkspur.platform.PeriodicJobs;
import larkspur.platform.ShardRange;
import larkspur.spi.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * Reads the files of the shards that this node leads, one at a time and in rounds, and writes each that is lost or damaged again
 * from its other copy. It stores nothing, and begins each shard at a random place, so a node that restarts often still reaches all of it.
 */
final class Scrubber {
    private static final Duration LONGEST_STEP = Duration.ofMinutes(30);
    private static final Duration REST = Duration.ofSeconds(1);

    /** A file that failed is read again this often, which keeps the alarm on until it is mended. */
    private static final Duration RECHECK = Duration.ofSeconds(30);

    private static final int MOST_SUSPECTS = 64;

    /** Reads one file, and returns the checks of the files that it names. */
    private sealed interface Check {
        List<Check> run(Home home) throws IOException;
    }

    private record FileCheck(String folder, ByteString file) implements Check {
        @Override
        public List<Check> run(Home home) throws IOException {
            FileRepair.Version version = home.mend(new ShardFiles(home.store(), folder), file);
            var _ = OrderFiles.blocksIn(version.path(), version.bytes());
            return List.of();
        }
    }

    private record IndexCheck(String archive, int folder, Slice slice, Run index) implements Check {
        @Override
        public List<Check> run(Home home) throws IOException {
            home.mendIfMirrored(home.indexes(archive, folder), index.getRoot().getFile());
            return Walk.filesNamedBy(home.indexes(archive, folder), slice, index).stream()
                    .<Check>map(
                            file -> new FileCheck(home.orders(archive, folder).folder(), file))
                    .toList();
        }
    }

    /** One pass over a shard's slices, from any of them round to that one. */
    private static final class Round {
        ByteString next;

        /** Where its first slice begins, once that is known. */
        @Nullable
        ByteString start;

        boolean wrapped;

        Round(ByteString next) {
            this.next = next;
        }

        /** Returns whether that was its last slice. After a split the shard also has those of the other half, which it leaves out. */
        boolean pass(Slice slice, ShardRange range) {
            ByteString first = OrderKeys.startOf(range.first());
            start = Objects.requireNonNullElse(start, slice.getFrom());
            boolean atEnd = Bytes.compare(slice.getTo(), OrderKeys.startOf(range.end())) >= 0;
            boolean last =
                    wrapped ? Bytes.compare(slice.getTo(), start) >= 0 : atEnd && Bytes.compare(start, first) <= 0;
            next = atEnd ? first : slice.getTo();
            wrapped |= atEnd;
            return last;
        }
    }

    private final Loop loop;
    private final PeriodicJobs.Job job;
    private final RandomGenerator random;
    private final Intakes intakes;
    private final Labels labels;
    private final StoreWorker archiveWorker;
    private final Deque<Check> due = new ArrayDeque<>();
    private final Set<Check> suspects = new LinkedHashSet<>();
    private final Duration betweenRounds;
    private final Map<Integer, Round> rounds = new HashMap<>();
    private final Set<Integer> restingShards = new HashSet<>();
    private int lastShard;
    private long recheckedNanos;

    Scrubber(
            Loop loop,
            PeriodicJobs jobs,
            RandomGenerator random,
            Intakes intakes,
            Labels labels,
            StoreWorker archiveWorker,
            Duration betweenRounds) {
        this.betweenRounds = betweenRounds;
        this.loop = loop;
        this.job = jobs.add("the checking of the archive's files", LONGEST_STEP);
        this.random = random;
        this.intakes = intakes;
        this.labels = labels;
        this.archiveWorker = archiveWorker;
    }

    /** A file that fails its check has a finding of its own, so any step that ends is a success. */
    void rest() {
        job.succeeded();
        loop.schedule(REST, this::step);
    }

    /** Has a file checked out of turn. */
    void suspect(SweepBatch.File file) {
        if (suspects.size() < MOST_SUSPECTS) {
            suspects.add(new FileCheck(file.folder().folder(), file.name()));
        }
    }

    private void step() {
        if (labels.usable().isEmpty()) {
            // With the whole archive away, which has its own complaint, every file would seem lost.
            rest();
        } else if (!suspects.isEmpty() && loop.nanoTime() - recheckedNanos >= RECHECK.toNanos()) {
            recheckedNanos = loop.nanoTime();
            recheck(new ArrayDeque<>(suspects));
        } else if (due.isEmpty()) {
            takeNextSlice();
        } else {
            run(due.removeFirst(), _ -> rest());
        }
    }

    /** One that still fails is enough for the alarm, and the others get their turn next time. */
    private void recheck(Deque<Check> left) {
        if (left.isEmpty()) {
            rest();
            return;
        }
        run(left.removeFirst(), passed -> {
            if (passed) {
                recheck(left);
            } else {
                rest();
            }
        });
    }

    private void run(Check check, Consumer<Boolean> then) {
        Optional<Home> home = labels.usable();
        if (home.isEmpty()) {
            then.accept(false);
            return;
        }
        archiveWorker.run(() -> check.run(home.get()), named -> {
            suspects.remove(check);
            if (named.isPresent()) {
                due.addAll(named.get());
                then.accept(true);
                return;
            }
            archiveWorker.attempt(home.get()::require, storesAnswer -> {
                if (!storesAnswer) {
                    // Otherwise an outage would make the round skip its files.
                    due.addFirst(check);
                } else if (suspects.size() < MOST_SUSPECTS) {
                    suspects.add(check);
                }
                then.accept(false);
            });
        });
    }

    private void takeNextSlice() {
        for (int tried = 0; tried < intakes.shards(); tried++) {
            lastShard = (lastShard + 1) % intakes.shards();
            int shard = lastShard;
            if (intakes.leads(shard) && !restingShards.contains(shard)) {
                Round round = rounds.computeIfAbsent(shard, _ -> new Round(anyKeyOf(shard)));
                intakes.ask(shard, ArchiveRequest.newBuilder().setFindSlice(round.next), reply -> {
                    reply.filter(Reply::hasLookup).ifPresent(found -> take(shard, round, found.getLookup()));
                    rest();
                });
                return;
            }
        }
        rest();
    }

    private ByteString anyKeyOf(int shard) {
        ShardRange range = intakes.shardMap().rangeOf(shard);
        return OrderKeys.startOf(random.nextInt(range.first(), range.end()));
    }

    private void take(int shard, Round round, Lookup lookup) {
        Slice slice = lookup.getSlices(0);
        if (round.pass(slice, intakes.shardMap().rangeOf(shard))) {
            rounds.remove(shard);
            restingShards.add(shard);
            loop.schedule(betweenRounds, () -> restingShards.remove(shard));
        }
        for (Run index : Bytes.decode(Index.parser(), slice.getIndex()).getRunsList()) {
            due.add(new IndexCheck(lookup.getArchive(), intakes.folderOf(shard), slice, index));
        }
    }
}
