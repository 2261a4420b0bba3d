package larkspur.archive;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import larkspur.archive.SweepBatch.File;
import larkspur.intake.v1.ArchiveRequest;
import larkspur.intake.v1.ArchiveResult;
import larkspur.intake.v1.Erasure;
import larkspur.intake.v1.FileSummary;
import larkspur.intake.v1.Sweep;
import larkspur.intake.v1.SweepProgress;
import larkspur.platform.Loop;
import larkspur.spi.Bytes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes erased customers' data from the files of the shards that this node leads. It lists every file of orders, since no index
 * names an outdated copy or what a crash has left behind, and reads those that their {@link Summaries} don't show to be clean. The shard keeps its place, so another node can go on from there.
 */
final class ErasureSweeper {
    private static final Logger LOG = LoggerFactory.getLogger(ErasureSweeper.class);
    private static final int ROUNDS_IN_THE_TIME = 30;
    private static final Duration LONGEST_REST = Duration.ofSeconds(20);

    private static final int FILES_BETWEEN_REPORTS = 16;

    /** A sweep that has met a damaged file reports only at its end. The next one reads the files that it leaves out then. */
    private static final int MOST_UNREPORTED = 4096;

    private final Loop loop;
    private final RandomGenerator random;
    private final Intakes intakes;
    private final Labels labels;
    private final StoreWorker worker;
    private final Supplier<Duration> eraseWithin;
    private final Map<ShardFiles, FileEraser.Replaced> undeleted = new ConcurrentHashMap<>();

    /** By shard, the latest sweep if it has failed to clean some files. */
    private final Map<Integer, Run> unfinished = new HashMap<>();

    ErasureSweeper(
            Loop loop,
            RandomGenerator random,
            Intakes intakes,
            Labels labels,
            StoreWorker worker,
            Supplier<Duration> eraseWithin) {
        this.loop = loop;
        this.random = random;
        this.intakes = intakes;
        this.labels = labels;
        this.worker = worker;
        this.eraseWithin = eraseWithin;
    }

    void rest() {
        long nanos = Math.min(LONGEST_REST.toNanos(), eraseWithin.get().toNanos() / ROUNDS_IN_THE_TIME);
        loop.schedule(Duration.ofNanos(nanos), () -> visitFrom(0));
    }

    private void visitFrom(int first) {
        Optional<Home> home = labels.usable();
        for (int shard = first; home.isPresent() && shard < intakes.shards(); shard++) {
            if (intakes.leads(shard)) {
                visit(shard, home.get());
                return;
            }
        }
        rest();
    }

    private void visit(int shard, Home home) {
        SweepProgress.Builder question = SweepProgress.newBuilder()
                .setEraseWithinMillis(eraseWithin.get().toMillis());
        intakes.ask(
                shard,
                ArchiveRequest.newBuilder().setSweep(question),
                reply -> reply.map(answer -> answer.getChore().getSweep())
                        .filter(due -> due.getErasuresCount() > 0)
                        .ifPresentOrElse(due -> begin(shard, home, due), () -> revisit(shard, home)));
    }

    private void begin(int shard, Home home, Sweep due) {
        List<Erasure> all = new ArrayList<>(due.getErasuresList());
        Summaries summaries = new Summaries();
        all.forEach(erasure -> summaries.add(erasure, due.getRound() - 1));
        Runnable start = () -> new Run(shard, home, due, all, summaries).start();
        Runnable readSummaries =
                () -> readPages(shard, ByteString.EMPTY, ArchiveRequest.Builder::setListSummaries, start, result -> {
                    summaries.add(result.getSummaries().getSummariesList());
                    return result.getSummaries().getNext();
                });
        if (!due.getRemembers()) {
            start.run();
            return;
        }
        readPages(
                shard,
                ByteString.EMPTY,
                ArchiveRequest.Builder::setListErasures,
                due.getSummarizes() ? readSummaries : start,
                result -> {
                    all.addAll(result.getErasures().getErasuresList());
                    result.getErasures()
                            .getErasuresList()
                            .forEach(erasure -> summaries.add(erasure, erasure.getAfterRound()));
                    return result.getErasures().getNext();
                });
    }

    /** @param take returns where the list goes on, which is empty at its end */
    private void readPages(
            int shard,
            ByteString from,
            BiFunction<ArchiveRequest.Builder, ByteString, ArchiveRequest.Builder> question,
            Runnable then,
            Function<ArchiveResult, ByteString> take) {
        intakes.ask(shard, question.apply(ArchiveRequest.newBuilder(), from), reply -> {
            if (reply.isEmpty()) {
                visitFrom(shard + 1);
                return;
            }
            ByteString next = take.apply(reply.get().getChore());
            if (next.isEmpty()) {
                then.run();
            } else {
                readPages(shard, next, question, then, take);
            }
        });
    }

    /** Keeps the alarm on between sweeps, and cleans a file as soon as it has been put back. */
    private void revisit(int shard, Home home) {
        Run last = unfinished.get(shard);
        if (last == null || last.failed.isEmpty() || !last.home.equals(home)) {
            unfinished.remove(shard);
            visitFrom(shard + 1);
        } else {
            last.retry();
        }
    }

    /** One shard's sweep, until it ends or the whole archive fails. */
    private final class Run {
        private final int shard;
        private final Home home;
        private final Sweep sweep;
        private final List<ShardFiles> folders;
        private final FileEraser eraser;
        private final Summaries summaries;

        /** Of the files that have been found clean since the last report. */
        private final List<FileSummary> unreported = new ArrayList<>();

        private final Deque<File> failed = new ArrayDeque<>();

        Run(int shard, Home home, Sweep sweep, List<Erasure> erasures, Summaries summaries) {
            this.summaries = summaries;
            this.shard = shard;
            this.home = home;
            this.sweep = sweep;
            this.folders = Stream.concat(
                            Stream.of(home.id(), sweep.getArchive()), sweep.getFormerArchivesList().stream())
                    .map(id -> home.orders(id, intakes.folderOf(shard)))
                    .distinct()
                    .toList();
            this.eraser = new FileEraser(erasures, home::require, undeleted);
        }

        void start() {
            worker.run(
                    () -> home.within(this::filesLeft),
                    files -> files.ifPresentOrElse(all -> next(all, 0), this::leave));
        }

        void retry() {
            int others = failed.size() - 1;
            clean(List.of(failed.removeFirst()), () -> {
                if (failed.size() == others) {
                    revisit(shard, home);
                } else {
                    leave();
                }
            });
        }

        private List<File> filesLeft() throws IOException {
            List<File> files = new ArrayList<>();
            for (ShardFiles folder : folders) {
                // Before the list, so that each upload is either stopped or listed.
                home.store().cancelUploads(folder.folder());
                Map<ByteString, Set<ByteString>> versions = sweep.getSummarizes() ? folder.listVersions() : Map.of();
                folder.list().stream()
                        .filter(name -> !summaries.showClean(name, versions.getOrDefault(name, Set.of())))
                        .forEach(name -> files.add(new File(folder, name)));
            }
            return files.stream()
                    .filter(file -> Bytes.compare(file.name(), sweep.getLastFile()) > 0)
                    .sorted(Comparator.comparing(File::name, Bytes::compare))
                    .toList();
        }

        /** Takes the files up to the next report. */
        private void next(List<File> files, int done) {
            int to = Math.min(files.size(), done + FILES_BETWEEN_REPORTS);
            clean(files.subList(done, to), () -> {
                if (to == files.size()) {
                    end();
                } else if (failed.isEmpty()) {
                    report(
                            SweepProgress.newBuilder()
                                    .setLastFile(files.get(to - 1).name()),
                            () -> next(files, to));
                } else if (intakes.leads(shard)) {
                    next(files, to);
                } else {
                    leave();
                }
            });
        }

        private void end() {
            unfinished.put(shard, this);
            report(SweepProgress.newBuilder().setEnd(failed.isEmpty()), () -> {
                if (failed.isEmpty()) {
                    LOG.info("Swept the archive of shard {} for {} erasures", shard, sweep.getErasuresCount());
                }
                leave();
            });
        }

        private void clean(List<File> files, Runnable then) {
            new SweepBatch(
                            loop,
                            random,
                            labels,
                            worker,
                            home,
                            eraser,
                            this::noteClean,
                            result -> result.ifPresentOrElse(
                                    left -> {
                                        failed.addAll(left);
                                        then.run();
                                    },
                                    this::leave))
                    .start(files);
        }

        private void noteClean(FileSummary.Builder summary) {
            if (sweep.getSummarizes() && unreported.size() < MOST_UNREPORTED) {
                unreported.add(summary.setCleanRound(sweep.getRound()).build());
            }
        }

        private void report(SweepProgress.Builder progress, Runnable goOn) {
            progress.setTimeline(sweep.getTimeline()).setRound(sweep.getRound()).addAllSummaries(unreported);
            unreported.clear();
            intakes.ask(shard, ArchiveRequest.newBuilder().setSweep(progress), reply -> {
                if (reply.isPresent() && intakes.leads(shard)) {
                    goOn.run();
                } else {
                    leave();
                }
            });
        }

        private void leave() {
            visitFrom(shard + 1);
        }
    }
}
