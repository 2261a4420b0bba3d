package larkspur.archive;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import larkspur.intake.v1.ArchiveRequest;
import larkspur.intake.v1.BatchPage;
import larkspur.platform.Loop;

/** Compares the batches that each led shard has shelved with a listing of the archive. That reads no file, so it finds a loss far sooner than the {@link Scrubber}. */
record RollCall(Loop loop, Intakes intakes, Labels labels, StoreWorker worker, Absence onAbsence) {
    private static final Duration LEAST_REST = Duration.ofMinutes(1);

    /** Stores bill each listing, and a large archive takes many. */
    private static final int RESTS_TO_WORK = 100;

    private static final Duration LONGEST_REST = Duration.ofHours(1);

    interface Absence {
        void of(String archive, int folder, ByteString file);
    }

    void start() {
        loop.schedule(LEAST_REST, () -> visitFrom(0, loop.nanoTime()));
    }

    private void visitFrom(int first, long beganNanos) {
        for (int shard = first; shard < intakes.shards(); shard++) {
            if (intakes.leads(shard)) {
                int next = shard + 1;
                gather(shard, ByteString.EMPTY, new LinkedHashSet<>(), () -> visitFrom(next, beganNanos));
                return;
            }
        }
        long nanos = Math.clamp(
                RESTS_TO_WORK * (loop.nanoTime() - beganNanos), LEAST_REST.toNanos(), LONGEST_REST.toNanos());
        loop.schedule(Duration.ofNanos(nanos), () -> visitFrom(0, loop.nanoTime()));
    }

    /** The names come first, so that each is older than the listing. */
    private void gather(int shard, ByteString from, Set<ByteString> files, Runnable then) {
        intakes.ask(shard, ArchiveRequest.newBuilder().setListBatches(from), reply -> {
            BatchPage page = reply.map(answer -> answer.getChore().getBatches()).orElse(BatchPage.getDefaultInstance());
            files.addAll(page.getFilesList());
            if (!page.getNext().isEmpty()) {
                gather(shard, page.getNext(), files, then);
            } else if (page.getArchive().isEmpty() || files.isEmpty()) {
                then.run();
            } else {
                labels.usable()
                        .ifPresentOrElse(
                                home -> compare(home, page.getArchive(), intakes.folderOf(shard), files, then), then);
            }
        });
    }

    private void compare(Home home, String archive, int folder, Set<ByteString> files, Runnable then) {
        worker.run(
                () -> {
                    home.within(home.orders(archive, folder)::list).forEach(files::remove);
                    return files.stream().limit(Scrubber.MOST_SUSPECTS).toList();
                },
                absent -> {
                    absent.orElse(List.of()).forEach(file -> onAbsence.of(archive, folder, file));
                    then.run();
                });
    }
}
