package larkspur.archive;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import larkspur.intake.v1.FileSummary;
import larkspur.platform.Loop;
import larkspur.spi.Bytes;

/** Removes erased data from a few files, in rounds until each was seen to be clean: replace them, confirm the home, delete the old versions. */
final class SweepBatch {
    /** 8 MB a second, of which decoding takes about a twentieth of a core. */
    private static final long REST_NANOS_A_BYTE = 125;

    /** The parts of a split shard sweep the same files, and get in each other's way. So only a file that fails this often is reported. */
    private static final int MOST_TRIES = 8;

    /** The longest pause after a first failure. It doubles with each. */
    private static final Duration FIRST_BACKOFF = Duration.ofMillis(50);

    record File(ShardFiles folder, ByteString name) {}

    private final Loop loop;
    private final RandomGenerator random;
    private final Labels labels;
    private final StoreWorker worker;
    private final Home home;
    private final FileEraser eraser;
    private final Consumer<FileSummary.Builder> onClean;
    private final Consumer<Optional<List<File>>> then;
    private final Deque<File> due = new ArrayDeque<>();
    private final SequencedMap<File, FileEraser.Replaced> replaced = new LinkedHashMap<>();
    private final Map<File, Integer> failures = new HashMap<>();
    private final List<File> givenUp = new ArrayList<>();

    /** Calls back once: with the files that it could not clean, or with nothing if the archive has failed or moved. */
    SweepBatch(
            Loop loop,
            RandomGenerator random,
            Labels labels,
            StoreWorker worker,
            Home home,
            FileEraser eraser,
            Consumer<FileSummary.Builder> onClean,
            Consumer<Optional<List<File>>> then) {
        this.loop = loop;
        this.random = random;
        this.labels = labels;
        this.worker = worker;
        this.home = home;
        this.eraser = eraser;
        this.onClean = onClean;
        this.then = then;
    }

    void start(List<File> files) {
        due.addAll(files);
        readNext();
    }

    private void readNext() {
        if (!labels.usable().equals(Optional.of(home))) {
            abandon();
        } else if (!due.isEmpty()) {
            read(due.removeFirst());
        } else if (replaced.isEmpty()) {
            then.accept(Optional.of(givenUp));
        } else {
            // The copy for a move could otherwise pass a folder before the replacement is there, and the original after
            // it is gone.
            labels.confirm(home, stillHome -> {
                if (stillHome) {
                    deleteNext();
                } else {
                    abandon();
                }
            });
        }
    }

    private void read(File file) {
        ByteString nonce = Bytes.of(random.nextLong(), random.nextLong());
        step(file, this::readNext, () -> switch (eraser.eraseFrom(file.folder, file.name, nonce)) {
            case FileEraser.Clean clean ->
                () -> {
                    clean.summary().ifPresent(onClean);
                    loop.schedule(Duration.ofNanos(clean.bytesRead() * REST_NANOS_A_BYTE), this::readNext);
                };
            case FileEraser.Replaced written ->
                () -> {
                    replaced.put(file, written);
                    readNext();
                };
        });
    }

    private void deleteNext() {
        Map.Entry<File, FileEraser.Replaced> next = replaced.pollFirstEntry();
        if (next == null) {
            readNext();
            return;
        }
        step(next.getKey(), this::deleteNext, () -> {
            eraser.deleteOld(next.getValue());
            return () -> {
                due.addLast(next.getKey());
                deleteNext();
            };
        });
    }

    /** @param work returns what to do next on the loop */
    private void step(File file, Runnable afterFailure, StoreWorker.Work<Runnable> work) {
        worker.<Runnable>run(
                () -> {
                    try {
                        return work.run();
                    } catch (IOException | UncheckedIOException e) {
                        home.require();
                        return () -> fail(file, e, afterFailure);
                    }
                },
                next -> next.orElse(this::abandon).run());
    }

    private void abandon() {
        then.accept(Optional.empty());
    }

    private void fail(File file, Exception cause, Runnable goOn) {
        int count = failures.merge(file, 1, Integer::sum);
        if (count < MOST_TRIES) {
            due.addLast(file);
            loop.schedule(Duration.ofNanos(random.nextLong(FIRST_BACKOFF.toNanos() << (count - 1))), goOn);
        } else {
            // It may never be mended, so it must not hold up the other files.
            worker.complain(cause.toString());
            givenUp.add(file);
            goOn.run();
        }
    }
}
