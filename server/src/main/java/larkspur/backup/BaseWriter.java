package larkspur.backup;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import larkspur.archive.StoreWorker;
import larkspur.backup.v1.BaseManifest;
import larkspur.backup.v1.BaseRef;
import larkspur.backup.v1.ChainState;
import larkspur.platform.LoadMonitor;
import larkspur.replication.LogTail;
import larkspur.replication.StoreExport;
import org.jspecify.annotations.Nullable;

/** Copies a group's rows to the store whenever its chain needs a new base, one part at a time, while the log goes on being shipped. */
final class BaseWriter {
    private static final int PART_BYTES = 4 << 20;
    private static final Duration LONGEST_INTERVAL = Duration.ofDays(1);

    /** A restore copies a base far faster than it replays a log. So a base is also due once the log is this many times as large, and not small. */
    private static final int MOST_LOG_TO_A_BASE = 8;

    private static final long SMALL_LOG_BYTES = 64 << 20;
    private static final Duration RETRY = Duration.ofSeconds(1);

    /** Between parts. A base never stops altogether, since a restore may have no other. */
    private static final Duration PAUSE_UNDER_LOAD = Duration.ofSeconds(2);

    /** The export keeps files that merges have replaced, so it must not outlast a long outage. */
    private static final int MOST_TRIES = 30;

    private final Destination to;
    private final LogTail tail;
    private final BooleanSupplier isLive;
    private @Nullable Attempt attempt;

    BaseWriter(Destination to, LogTail tail, BooleanSupplier isLive) {
        this.isLive = isLive;
        this.to = to;
        this.tail = tail;
    }

    /** Call it every second, with the state of the chain's last segment. */
    void advance(Chain chain, long nextSegment, ChainState stored) {
        if (attempt != null && attempt.base.getId() == stored.getBase().getId()) {
            attempt = null;
        }
        if (attempt == null && isDue(stored)) {
            attempt = new Attempt(chain, nextSegment, stored);
            attempt.awaitCheckpoint(stored.getLast().getIndex());
        }
    }

    /** A new base that is in the store, and needs no entry after this one. */
    Optional<BaseRef> wholeAt(long index) {
        return Optional.ofNullable(attempt)
                .filter(it -> it.finished && it.base.getWholeAtIndex() <= index)
                .map(it -> it.base.build());
    }

    void abandon() {
        attempt = null;
    }

    private boolean isDue(ChainState stored) {
        BaseRef base = stored.getBase();
        long interval = Math.min(LONGEST_INTERVAL.toMillis(), to.keep().get().toMillis());
        return !stored.hasBase()
                || Math.abs(to.clock().millis() - base.getAtMillis()) >= interval
                || stored.getLogBytes() - base.getLogBytes()
                        > Math.max(SMALL_LOG_BYTES, MOST_LOG_TO_A_BASE * base.getBytes());
    }

    private record Part(String file, long offset, int length) {}

    private final class Attempt {
        final BaseRef.Builder base;
        final BaseFolder folder;
        final BaseManifest.Builder manifest = BaseManifest.newBuilder();
        final List<Part> parts = new ArrayList<>();
        boolean finished;

        Attempt(Chain chain, long nextSegment, ChainState stored) {
            base = BaseRef.newBuilder()
                    .setChain(chain.name())
                    .setFirstSegment(nextSegment)
                    .setId(to.random().nextLong())
                    .setLogBytes(stored.getLogBytes());
            folder = BaseFolder.of(chain.folder(), base.build());
        }

        boolean isWanted() {
            return equals(attempt) && isLive.getAsBoolean();
        }

        void awaitCheckpoint(long index) {
            if (!isWanted()) {
                return;
            }
            if (tail.demandCheckpoint(index)) {
                tail.export(export -> export.ifPresentOrElse(this::verify, () -> {
                    to.bulk().complain("this node's disk is too full to begin a base");
                    to.loop().schedule(RETRY, () -> awaitCheckpoint(index));
                }));
            } else {
                to.loop().schedule(RETRY.dividedBy(10), () -> awaitCheckpoint(index));
            }
        }

        void verify(StoreExport export) {
            base.setWholeAtIndex(tail.end().index());
            to.bulk().run(export::verify, sizes -> {
                sizes.ifPresent(files -> files.forEach(this::divide));
                if (sizes.isPresent()) {
                    upload(export, 0, 1);
                } else {
                    to.loop().schedule(RETRY.multipliedBy(MOST_TRIES), () -> giveUp(export));
                }
            });
        }

        void divide(String file, long size) {
            manifest.addFilesBuilder().setName(file).setParts((int) Math.ceilDiv(size, PART_BYTES));
            base.setBytes(base.getBytes() + size);
            for (long offset = 0; offset < size; offset += PART_BYTES) {
                parts.add(new Part(file, offset, (int) Math.min(PART_BYTES, size - offset)));
            }
        }

        /** The manifest follows the last part. */
        void upload(StoreExport export, int number, int tries) {
            if (!isWanted() || tries > MOST_TRIES) {
                giveUp(export);
            } else if (number > parts.size()) {
                finished = true;
                to.bulk().attempt(export::close, _ -> {});
            } else {
                to.bulk().attempt(writing(export, number), written -> {
                    if (written) {
                        boolean pressed = to.loop().load().headroom(LoadMonitor.Priority.UPKEEP) < 1;
                        to.loop()
                                .schedule(
                                        pressed ? PAUSE_UNDER_LOAD : Duration.ZERO,
                                        () -> upload(export, number + 1, 1));
                    } else {
                        to.loop().schedule(RETRY, () -> upload(export, number, tries + 1));
                    }
                });
            }
        }

        StoreWorker.Task writing(StoreExport export, int number) {
            if (number == parts.size()) {
                BaseManifest whole =
                        manifest.setBase(base.setAtMillis(to.clock().millis())).build();
                return () -> folder.writeManifest(whole);
            }
            Part part = parts.get(number);
            return () -> folder.writePart(number, export.read(part.file, part.offset, part.length));
        }

        void giveUp(StoreExport export) {
            to.bulk()
                    .attempt(
                            () -> {
                                export.close();
                                folder.delete();
                            },
                            _ -> {
                                if (equals(attempt)) {
                                    abandon();
                                }
                            });
        }
    }
}
