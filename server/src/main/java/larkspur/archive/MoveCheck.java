package larkspur.archive;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import larkspur.archive.v1.Run;
import larkspur.intake.orders.OrderKeys;
import larkspur.intake.v1.ArchiveRequest;
import larkspur.intake.v1.Lookup;
import larkspur.intake.v1.Reply;
import larkspur.platform.Loop;
import larkspur.platform.ShardRange;
import larkspur.spi.Bytes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * After each announced move, has every shard look for all its files in the new home, which may be a copy that is behind. It goes on looking for those
 * that are missing. It takes turns with the {@link Archivist}.
 */
final class MoveCheck {
    private static final Logger LOG = LoggerFactory.getLogger(MoveCheck.class);
    private static final Duration WHILE_LACKING = Duration.ofSeconds(30);
    private static final Duration AFTER_FAILURE = Duration.ofSeconds(1);

    /** The home is checked before and after this many steps. */
    private static final int STEPS_AT_ONCE = 8;

    private final Loop loop;
    private final Intakes intakes;
    private final StoreWorker worker;
    private final IndexRepair repair;
    private final IntConsumer onWhole;
    private final Map<Integer, Pass> passes = new HashMap<>();

    /** @param onWhole told of each shard that has found all its files */
    MoveCheck(Loop loop, Intakes intakes, StoreWorker worker, IndexRepair repair, IntConsumer onWhole) {
        this.loop = loop;
        this.intakes = intakes;
        this.worker = worker;
        this.repair = repair;
        this.onWhole = onWhole;
    }

    /** The shard's indexes that the home has lacked since it was announced. Any thread may use the answer. */
    Predicate<Run> lostIndexes(Home home, int shard) {
        Pass pass = passes.get(shard);
        return pass != null && pass.home.equals(home) ? pass.findings::isLost : _ -> false;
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
        if (home.label().getHomes() < 2) {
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

    /** One shard's slices, in order. The shard records only that a pass has found every file, so the next leader starts over. */
    private final class Pass {
        final Home home;
        final int shard;
        SliceCheck.Findings findings = new SliceCheck.Findings();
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
            if (lookup.getCheckedHome() < home.label().getHomes()) {
                int folder = intakes.folderOf(shard);
                run(
                        lookup,
                        new SliceCheck(
                                home,
                                home.orders(lookup.getArchive(), folder),
                                home.indexes(lookup.getArchive(), folder),
                                lookup.getSlices(0),
                                range(),
                                findings));
            } else {
                pass(lookup);
            }
        }

        private void run(Lookup lookup, SliceCheck check) {
            work(() -> check.advance(STEPS_AT_ONCE), more -> {
                if (more) {
                    run(lookup, check);
                } else {
                    mend(lookup, check);
                }
            });
        }

        /** A slice that has changed is checked again at the next turn. */
        private void mend(Lookup lookup, SliceCheck check) {
            repair.mend(home, shard, lookup, check.lostIndexes(), changed -> {
                if (changed) {
                    then.run();
                } else {
                    check.lacking().ifPresent(this::noteLacking);
                    pass(lookup);
                }
            });
        }

        private void noteLacking(String path) {
            String trouble = ("%s has lacked an intact %s since it became the archive, so some orders get 503."
                            + " Copy the missing files there, and replace the damaged ones")
                    .formatted(home.address(), path);
            if (lacking.isEmpty()) {
                worker.complain(trouble);
            }
            wholeSoFar = false;
            lacking = Optional.of(trouble);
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
            if (!wholeSoFar) {
                wholeSoFar = true;
                due = false;
                loop.schedule(WHILE_LACKING, () -> due = true);
                then.run();
                return;
            }
            ask(ArchiveRequest.newBuilder().setCheckedHome(home.label().getHomes()), _ -> {
                findings = new SliceCheck.Findings();
                lacking = Optional.empty();
                due = false;
                LOG.info("Shard {} has all its files in {}", shard, home.address());
                onWhole.accept(shard);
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
