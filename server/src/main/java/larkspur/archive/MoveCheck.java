package larkspur.archive;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import larkspur.intake.orders.OrderKeys;
import larkspur.intake.v1.ArchiveRequest;
import larkspur.intake.v1.Lookup;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Shelve;
import larkspur.platform.Loop;
import larkspur.platform.Releases;
import larkspur.platform.ShardRange;
import larkspur.spi.Bytes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * After each announced move, has every shard look for all its files in the new home, which may be a copy that is behind. It goes on looking for those
 * that are missing. It takes turns with the {@link Archivist}, since each would make the other's work out of date.
 */
final class MoveCheck {
    private static final Logger LOG = LoggerFactory.getLogger(MoveCheck.class);
    private static final Duration WHILE_LACKING = Duration.ofSeconds(30);
    private static final Duration AFTER_FAILURE = Duration.ofSeconds(1);

    /** The home is checked before and after this many steps of a repair. */
    private static final int STEPS_AT_ONCE = 8;

    private final Loop loop;
    private final RandomGenerator random;
    private final Intakes intakes;
    private final Sizes sizes;
    private final Shelver shelver;
    private final StoreWorker worker;
    private final Map<Integer, Pass> passes = new HashMap<>();

    MoveCheck(Loop loop, RandomGenerator random, Intakes intakes, Sizes sizes, Shelver shelver, StoreWorker worker) {
        this.loop = loop;
        this.random = random;
        this.intakes = intakes;
        this.sizes = sizes;
        this.shelver = shelver;
        this.worker = worker;
    }

    /** What the home lacks of the shards that this node leads. */
    Optional<String> trouble() {
        return passes.values().stream()
                .filter(pass -> intakes.leads(pass.shard))
                .flatMap(pass -> pass.lacking.stream())
                .findFirst();
    }

    /** Checks the shard's next slice and then runs the task, or returns false if none is due. */
    boolean advance(Home home, int shard, Runnable then) {
        if (home.label().getHomes() < 2 || intakes.clusterVersion() < Releases.VERSION_5) {
            return false;
        }
        passes.values().removeIf(pass -> !pass.home.equals(home) || !intakes.leads(pass.shard));
        Pass pass = passes.computeIfAbsent(shard, _ -> new Pass(home, shard));
        if (!pass.due) {
            return false;
        }
        pass.advance(then);
        return true;
    }

    /** One shard's slices, in order. The shard records only that a pass has ended, so the next leader starts over. */
    private final class Pass {
        final Home home;
        final int shard;
        final Map<ByteString, SliceRepair.Span> spans = new ConcurrentHashMap<>();
        ByteString next;
        boolean due = true;
        boolean wholeSoFar = true;
        Optional<String> lacking = Optional.empty();
        Runnable then = () -> {};

        Pass(Home home, int shard) {
            this.home = home;
            this.shard = shard;
            this.next = OrderKeys.startOf(range().first());
        }

        void advance(Runnable afterwards) {
            then = afterwards;
            if (isAtEnd()) {
                // A split has taken the rest away.
                end();
                return;
            }
            ask(ArchiveRequest.newBuilder().setFindSlice(next), reply -> {
                if (reply.hasLookup()) {
                    check(reply.getLookup());
                } else {
                    end();
                }
            });
        }

        private void check(Lookup lookup) {
            boolean announced = lookup.getCheckedHome() < home.label().getHomes();
            if (announced || lookup.getSlices(0).hasLost()) {
                int folder = intakes.folderOf(shard);
                run(
                        lookup,
                        new SliceRepair(
                                home.orders(lookup.getArchive(), folder),
                                home.indexes(lookup.getArchive(), folder),
                                lookup,
                                range(),
                                announced,
                                spans));
            } else {
                pass(lookup);
            }
        }

        private void run(Lookup lookup, SliceRepair repair) {
            work(() -> repair.advance(STEPS_AT_ONCE), more -> {
                if (more) {
                    run(lookup, repair);
                } else {
                    finish(lookup, repair);
                }
            });
        }

        private void finish(Lookup lookup, SliceRepair repair) {
            Optional<String> trouble = repair.lacking()
                    .map(path -> ("%s has lacked %s since it became the archive, and serves the orders that it has."
                                    + " Copy the missing files there if any place still has them")
                            .formatted(home.address(), path));
            wholeSoFar &= trouble.isEmpty();
            lacking = trouble.isPresent() ? trouble : lacking;
            ByteString nonce = Bytes.of(random.nextLong(), random.nextLong());
            work(() -> repair.finish(sizes.fanOut(), nonce), repaired -> {
                if (repaired.isPresent()) {
                    trouble.ifPresent(worker::complain);
                    shelve(lookup, repaired.get());
                } else {
                    pass(lookup);
                }
            });
        }

        private void shelve(Lookup lookup, SliceRepair.Repaired repaired) {
            Shelve.Builder shelve = Shelve.newBuilder()
                    .setArchive(lookup.getArchive())
                    .setEdition(lookup.getEdition())
                    .addSlices(repaired.slice());
            shelver.shelve(home, shard, shelve, repaired.index(), () -> pass(lookup), this::giveUp);
        }

        private void pass(Lookup lookup) {
            next = lookup.getSlices(0).getTo();
            if (isAtEnd()) {
                end();
            } else {
                then.run();
            }
        }

        private boolean isAtEnd() {
            return Bytes.compare(next, OrderKeys.startOf(range().end())) >= 0;
        }

        private void end() {
            next = OrderKeys.startOf(range().first());
            ask(ArchiveRequest.newBuilder().setCheckedHome(home.label().getHomes()), _ -> {
                spans.clear();
                lacking = lacking.filter(_ -> !wholeSoFar);
                wholeSoFar = true;
                due = false;
                if (lacking.isPresent()) {
                    loop.schedule(WHILE_LACKING, () -> due = true);
                } else {
                    LOG.info("Shard {} has all its files in {}", shard, home.address());
                }
                then.run();
            });
        }

        private <T> void work(StoreWorker.Work<T> work, Consumer<T> goOn) {
            worker.run(
                    () -> home.within(work),
                    result -> result.filter(_ -> intakes.leads(shard)).ifPresentOrElse(goOn, this::giveUp));
        }

        private void ask(ArchiveRequest.Builder request, Consumer<Reply> goOn) {
            intakes.ask(shard, request, reply -> reply.filter(Reply::hasChore).ifPresentOrElse(goOn, this::giveUp));
        }

        private void giveUp() {
            loop.schedule(AFTER_FAILURE, then);
        }

        private ShardRange range() {
            return intakes.shardMap().rangeOf(shard);
        }
    }
}
