package larkspur.backup;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.BooleanSupplier;
import larkspur.archive.StoreWorker;
import larkspur.backup.v1.BaseManifest;
import larkspur.backup.v1.BaseRef;
import larkspur.backup.v1.ChainState;
import larkspur.platform.LoadMonitor;
import larkspur.replication.GroupId;
import larkspur.replication.LogTail;
import larkspur.replication.StoreExport;
import larkspur.storage.SealedName;
import org.jspecify.annotations.Nullable;

/**
 * Copies a group's rows to the store whenever its chain needs a new base, one part at a time, while the log goes on being shipped. It
 * leaves out the sealed files that the base before has. A copy may take longer than a term lasts, so it goes on afterwards, and a later
 * leader has the chain name it. See journal/incremental-bases.md.
 */
final class BaseWriter {
    private static final int PART_BYTES = 4 << 20;
    private static final Duration LONGEST_INTERVAL = Duration.ofDays(1);

    /** A restore copies a base far faster than it replays a log. So a base is also due once the log is this many times as large, and not small. */
    private static final int MOST_LOG_TO_A_BASE = 8;

    private static final long SMALL_LOG_BYTES = 64 << 20;

    /** Sealed files cost a new base nothing, so with those a base is due once the log takes about half a minute to replay. */
    private static final long LONG_LOG_BYTES = 1 << 30;

    private static final Duration RETRY = Duration.ofSeconds(1);

    /** Between parts. A base never stops altogether, since a restore may have no other. */
    private static final Duration PAUSE_UNDER_LOAD = Duration.ofSeconds(2);

    /** The export keeps files that merges have replaced, so it must not outlast a long outage. */
    private static final int MOST_TRIES = 30;

    /** Each replica writes one at a time. The others are those of writers that have died. */
    private static final int MOST_BEGUN = 16;

    private final Destination to;
    private final GroupId group;
    private final LogTail tail;
    private final BooleanSupplier isLive;
    private @Nullable Attempt attempt;

    /** One that an earlier leader has finished. */
    private Optional<BaseRef> inherited = Optional.empty();

    private boolean seeking;

    BaseWriter(Destination to, GroupId group, LogTail tail, BooleanSupplier isLive) {
        this.group = group;
        this.isLive = isLive;
        this.to = to;
        this.tail = tail;
    }

    /** Call it every second, with the state of the chain's last segment. */
    void advance(Chain chain, long nextSegment, ChainState stored) {
        if (attempt != null && attempt.replacedId != stored.getBase().getId()) {
            abandon();
        }
        seekInherited(chain.folder(), stored);
        if (attempt == null
                && isDue(stored)
                && !tail.lacksFiles()
                && to.copying().add(group)) {
            attempt = new Attempt(chain, nextSegment, stored);
            attempt.awaitCheckpoint(stored.getLast().getIndex());
        }
    }

    /** Call it with the state of the chain's next segment. */
    void announceIn(ChainState.Builder state) {
        if (attempt != null
                && !attempt.announced
                && attempt.replacedId == state.getBase().getId()) {
            attempt.announced = true;
            if (state.addBegunBases(attempt.base).getBegunBasesCount() > MOST_BEGUN) {
                state.removeBegunBases(0);
            }
        }
    }

    /** A new base that is in the store, and needs no entry after this state's. */
    Optional<BaseRef> wholeAt(ChainState.Builder state) {
        return Optional.ofNullable(attempt)
                .filter(it -> it.finished && it.replacedId == state.getBase().getId())
                .map(it -> it.base.build())
                .or(() -> inherited.filter(
                        base -> state.getBegunBasesList().stream().anyMatch(begun -> begun.getId() == base.getId())))
                .filter(base -> base.getWholeAtIndex() <= state.getLast().getIndex());
    }

    private void seekInherited(GroupFolder folder, ChainState stored) {
        List<BaseFolder> begun = stored.getBegunBasesList().stream()
                .filter(base -> attempt == null || base.getId() != attempt.base.getId())
                .map(base -> BaseFolder.of(folder, base))
                .toList();
        if (!seeking && !begun.isEmpty()) {
            seeking = true;
            to.segments().run(() -> latestFinished(begun), found -> {
                seeking = false;
                inherited = found.flatMap(base -> base);
            });
        }
    }

    private static Optional<BaseRef> latestFinished(List<BaseFolder> begun) throws IOException {
        for (BaseFolder folder : begun.reversed()) {
            Optional<BaseRef> base = folder.finished();
            if (base.isPresent()) {
                var _ = folder.mendManifest();
                return base;
            }
        }
        return Optional.empty();
    }

    void abandon() {
        attempt = null;
    }

    private boolean isDue(ChainState stored) {
        BaseRef base = stored.getBase();
        long interval = Math.min(LONGEST_INTERVAL.toMillis(), to.keep().get().toMillis());
        return !stored.hasBase()
                || stored.getDoubledSinceBase() != base.getId()
                || Math.abs(to.clock().millis() - base.getAtMillis()) >= interval
                || stored.getLogBytes() - base.getLogBytes() > longestLogAfter(base);
    }

    private static long longestLogAfter(BaseRef base) {
        return Math.max(
                MOST_LOG_TO_A_BASE * (base.getBytes() - base.getSealedBytes()),
                Math.clamp(MOST_LOG_TO_A_BASE * base.getBytes(), SMALL_LOG_BYTES, LONG_LOG_BYTES));
    }

    /** The base whose sealed files the next one may share. */
    static Optional<BaseRef> predecessorIn(ChainState state) {
        return state.hasBase()
                ? Optional.of(state.getBase())
                : Optional.of(state.getFormerBase()).filter(_ -> state.hasFormerBase());
    }

    /** What an export has, and which of that the store has already. */
    private record Stock(SortedMap<String, Long> sizes, Map<String, BaseManifest.File> shared) {}

    private record Part(String file, long offset, int length) {}

    private final class Attempt {
        final BaseRef.Builder base;
        final BaseFolder folder;
        final BaseManifest.Builder manifest = BaseManifest.newBuilder();
        final List<Part> parts = new ArrayList<>();
        final long replacedId;
        final Optional<BaseFolder> predecessor;
        boolean announced;
        boolean finished;

        Attempt(Chain chain, long nextSegment, ChainState stored) {
            replacedId = stored.getBase().getId();
            predecessor = predecessorIn(stored).map(earlier -> BaseFolder.of(chain.folder(), earlier));
            base = BaseRef.newBuilder()
                    .setChain(chain.name())
                    .setFirstSegment(nextSegment)
                    .setId(to.random().nextLong())
                    .setLogBytes(stored.getLogBytes())
                    .setAgeMillis(0);
            folder = BaseFolder.of(chain.folder(), base.build());
        }

        boolean isWanted() {
            return equals(attempt) && (announced || isLive.getAsBoolean());
        }

        void awaitCheckpoint(long index) {
            if (!isWanted() || !isLive.getAsBoolean()) {
                to.copying().remove(group);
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
            to.bulk().run(() -> takeStock(export), stock -> {
                stock.ifPresent(found -> found.sizes.forEach((file, size) -> add(file, size, found.shared.get(file))));
                if (stock.isPresent()) {
                    upload(export, 0, 1);
                } else {
                    to.loop().schedule(RETRY.multipliedBy(MOST_TRIES), () -> giveUp(export, true));
                }
            });
        }

        Stock takeStock(StoreExport export) throws IOException {
            SortedMap<String, Long> sizes = export.verify();
            boolean mayShare =
                    predecessor.isPresent() && sizes.keySet().stream().anyMatch(SealedName::is);
            return new Stock(sizes, mayShare ? predecessor.get().shareable() : Map.of());
        }

        void add(String file, long size, BaseManifest.@Nullable File shared) {
            base.setBytes(base.getBytes() + size)
                    .setSealedBytes(base.getSealedBytes() + (SealedName.is(file) ? size : 0));
            if (shared != null) {
                manifest.addFiles(shared);
                return;
            }
            manifest.addFilesBuilder().setName(file).setParts((int) Math.ceilDiv(size, PART_BYTES));
            for (long offset = 0; offset < size; offset += PART_BYTES) {
                parts.add(new Part(file, offset, (int) Math.min(PART_BYTES, size - offset)));
            }
        }

        /** The manifest follows the last part. */
        void upload(StoreExport export, int number, int tries) {
            if (!isWanted() || tries > MOST_TRIES) {
                // Once its manifest may be there, a later leader may name it.
                giveUp(export, !announced || number < parts.size() || (number == parts.size() && tries == 1));
            } else if (number > parts.size()) {
                finished = true;
                to.copying().remove(group);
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
            return () -> {
                if (part.offset == 0 && SealedName.is(part.file)) {
                    export.verifySealed(part.file);
                }
                folder.writePart(number, export.read(part.file, part.offset, part.length));
            };
        }

        void giveUp(StoreExport export, boolean deletes) {
            to.copying().remove(group);
            to.bulk()
                    .attempt(
                            () -> {
                                export.close();
                                if (deletes) {
                                    folder.delete();
                                }
                            },
                            _ -> {
                                if (equals(attempt)) {
                                    abandon();
                                }
                            });
        }
    }
}
