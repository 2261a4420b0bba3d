package larkspur.archive;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import larkspur.intake.v1.ArchiveRequest;
import larkspur.intake.v1.Label;
import larkspur.intake.v1.Sweep;
import larkspur.intake.v1.SweepProgress;
import larkspur.platform.Loop;
import larkspur.spi.Bytes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes erased customers' data from the files of the shards that this node leads. It reads every file of orders, since no index
 * names an outdated copy or what a crash has left behind. The shard keeps its place, so another node can go on from there.
 */
record ErasureSweeper(
        Loop loop,
        RandomGenerator random,
        Intakes intakes,
        ObjectStore objectStore,
        Labels labels,
        StoreWorker worker,
        Supplier<Duration> eraseWithin) {
    private static final Logger LOG = LoggerFactory.getLogger(ErasureSweeper.class);
    private static final int ROUNDS_IN_THE_TIME = 30;
    private static final Duration LONGEST_REST = Duration.ofSeconds(20);
    /** 8 MB a second, of which decoding takes about a twentieth of a core. */
    private static final long REST_NANOS_A_BYTE = 125;

    private static final int FILES_BETWEEN_REPORTS = 16;

    private record File(ShardFiles folder, ByteString name) {}

    void rest() {
        long nanos = Math.min(LONGEST_REST.toNanos(), eraseWithin.get().toNanos() / ROUNDS_IN_THE_TIME);
        loop.schedule(Duration.ofNanos(nanos), () -> visitFrom(0));
    }

    private void visitFrom(int first) {
        Optional<Label> label = labels.usable();
        for (int shard = first; label.isPresent() && shard < intakes.shards(); shard++) {
            if (intakes.leads(shard)) {
                visit(shard, label.get());
                return;
            }
        }
        rest();
    }

    private void visit(int shard, Label label) {
        SweepProgress.Builder question = SweepProgress.newBuilder()
                .setEraseWithinMillis(eraseWithin.get().toMillis());
        intakes.ask(
                shard,
                ArchiveRequest.newBuilder().setSweep(question),
                reply -> reply.map(answer -> answer.getChore().getSweep())
                        .filter(due -> due.getErasuresCount() > 0)
                        .ifPresentOrElse(due -> new Run(shard, label, due).start(), () -> visitFrom(shard + 1)));
    }

    /** One shard's sweep, until it ends or anything fails. */
    private final class Run {
        private final int shard;
        private final Label label;
        private final Sweep sweep;
        private final List<ShardFiles> folders;
        private final FileEraser eraser;

        Run(int shard, Label label, Sweep sweep) {
            this.shard = shard;
            this.label = label;
            this.sweep = sweep;
            this.folders = Stream.concat(Stream.of(label.getId()), sweep.getFormerArchivesList().stream())
                    .map(id -> ShardFiles.orders(objectStore, id, intakes.folderOf(shard)))
                    .toList();
            this.eraser = new FileEraser(sweep.getErasuresList(), () -> Labels.requireHome(objectStore, label));
        }

        void start() {
            worker.run(this::filesLeft, files -> files.ifPresentOrElse(all -> next(all, 0), this::leave));
        }

        private List<File> filesLeft() throws IOException {
            // On both sides, since a folder that is unmounted would seem to have no files.
            Labels.requireHome(objectStore, label);
            List<File> files = new ArrayList<>();
            for (ShardFiles folder : folders) {
                // Before the list, so that each upload is either stopped or listed.
                objectStore.cancelUploads(folder.folder());
                folder.list().forEach(name -> files.add(new File(folder, name)));
            }
            Labels.requireHome(objectStore, label);
            return files.stream()
                    .filter(file -> Bytes.compare(file.name, sweep.getLastFile()) > 0)
                    .sorted(Comparator.comparing(File::name, Bytes::compare))
                    .toList();
        }

        private void next(List<File> files, int done) {
            if (done == files.size()) {
                report(SweepProgress.newBuilder().setEnd(true), () -> {
                    LOG.info("Swept the archive of shard {} for {} erasures", shard, sweep.getErasuresCount());
                    leave();
                });
            } else if (done > 0 && done % FILES_BETWEEN_REPORTS == 0) {
                report(SweepProgress.newBuilder().setLastFile(files.get(done - 1).name), () -> erase(files, done));
            } else {
                erase(files, done);
            }
        }

        private void erase(List<File> files, int index) {
            ByteString nonce = Bytes.of(random.nextLong(), random.nextLong());
            worker.run(
                    () -> eraser.eraseFrom(files.get(index).folder, files.get(index).name, nonce),
                    outcome -> outcome.ifPresentOrElse(
                            done -> {
                                // Such a file may never be mended, so it must not hold up the others.
                                done.damaged()
                                        .forEach(path -> worker.complain(
                                                path + " is damaged. Repeat the erasures once you have put it back"));
                                loop.schedule(
                                        Duration.ofNanos(done.bytesRead() * REST_NANOS_A_BYTE),
                                        () -> next(files, index + 1));
                            },
                            this::leave));
        }

        private void report(SweepProgress.Builder progress, Runnable goOn) {
            progress.setTimeline(sweep.getTimeline()).setRound(sweep.getRound());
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
