package larkspur.replication;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import larkspur.platform.Disk;
import larkspur.platform.StorageFailure;
import larkspur.replication.v1.Chunk;
import larkspur.replication.v1.ChunkRequest;
import larkspur.replication.v1.Envelope;
import larkspur.replication.v1.Manifest;
import larkspur.replication.v1.Round;
import larkspur.replication.v1.SnapshotRequest;
import larkspur.storage.Checksum;
import larkspur.storage.Database;
import larkspur.storage.SealedName;
import larkspur.storage.StoreFolder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pulls snapshots, for one of the node's replicas at a time, with one chunk on its way and one being written. A large one takes longer than its source
 * keeps its log, so it comes in rounds. Each fetches only the files that are new, until a round is short enough that the log
 * still goes on from it. One whose source falls silent is put aside, and goes on from where it was if that source comes back.
 *
 * <p>A sealed file is the same on every replica, so one that this replica has is linked, and one that has arrived is kept whoever sends the rest.
 *
 * <p>The replica's own rows stay until the snapshot is whole. If both don't fit, they go first, but only once two peers have read
 * their own through.
 */
final class SnapshotFetcher {
    static final int PATIENCE_PULSES = 5 * RaftClock.PER_SECOND;

    private static final Logger LOG = LoggerFactory.getLogger(SnapshotFetcher.class);
    private static final int SHORT_ROUND_PULSES = 2 * RaftClock.PER_SECOND;
    private static final int MOST_ROUNDS = 6;

    /** Lets another replica have its turn. */
    private static final int REST_PULSES = RaftClock.PER_SECOND / 2;

    /** Each try has the source read the whole store, and room is not made in a moment. */
    private static final int REST_FOR_ROOM_PULSES = 30 * RaftClock.PER_SECOND;

    private static final int KEPT_ASIDE_PULSES = 300 * RaftClock.PER_SECOND;

    /** Stores also shrink, which only a new offer shows. */
    private static final int REFUSAL_PULSES = 120 * RaftClock.PER_SECOND;

    /** A snapshot that fits only in place of the replica's own rows is offered again, until two peers have read all of theirs through. */
    private enum Offer {
        USUAL,
        /** From the same source, whose usual offer left its sealed files unread. */
        FIRST_READ_THROUGH,
        SECOND_READ_THROUGH
    }

    private record Aside(Transfer transfer, long since, int restPulses) {}

    private final Host host;
    private final Disk disk;
    private final Map<String, Aside> aside = new LinkedHashMap<>();
    private @Nullable Transfer transfer;

    /** The size of the last new store that would have left this node short of disk, while that is recent and it still would. */
    private long refusedBytes;

    private long refusedMergeableBytes;
    private long refusedAt;

    SnapshotFetcher(Host host) {
        this.host = host;
        this.disk = host.machine.disk();
    }

    /** Does nothing if it is busy. The leader's next heartbeat brings the replica here again. */
    void fetch(Replica replica, int source) {
        Aside earlier = aside.get(replica.name());
        if (transfer != null || (earlier != null && host.pulse.now() - earlier.since < earlier.restPulses)) {
            return;
        }
        LOG.info("Fetching a snapshot of {} from node {}", replica.name(), source);
        aside.remove(replica.name());
        boolean resumes = earlier != null
                && earlier.transfer.replica.equals(replica)
                && earlier.transfer.source == source
                && earlier.transfer.offer == Offer.USUAL;
        transfer = earlier != null && resumes
                ? earlier.transfer
                : new Transfer(replica, source, Offer.USUAL, earlier == null ? null : earlier.transfer);
        transfer.begin();
    }

    /** Whether the replica's last try was put off because this node's disk has no room. */
    boolean lacksRoomFor(Replica replica) {
        Aside earlier = aside.get(replica.name());
        return earlier != null && earlier.restPulses == REST_FOR_ROOM_PULSES;
    }

    boolean refusesNewStores() {
        return refusedBytes > 0;
    }

    boolean isFetchingFor(Replica replica) {
        return transfer != null && transfer.replica.equals(replica);
    }

    void receive(Manifest manifest) {
        if (transfer != null) {
            transfer.receive(manifest);
        }
    }

    void receive(Chunk chunk) {
        if (transfer != null) {
            transfer.receive(chunk);
        }
    }

    void onPulse() {
        if (transfer != null) {
            transfer.onPulse();
        }
        if (refusesNewStores()
                && host.pulse.isSecond()
                && (host.pulse.now() - refusedAt > REFUSAL_PULSES
                        || !host.machine
                                .engine()
                                .isShortWith(refusedBytes + host.pressure.headroomBytes(), refusedMergeableBytes))) {
            refusedBytes = 0;
        }
        aside.values().removeIf(each -> {
            boolean expired = host.pulse.now() - each.since > KEPT_ASIDE_PULSES;
            if (expired) {
                host.snapshotWorker.run(() -> disk.delete(each.transfer.folder), () -> {});
            }
            return expired;
        });
    }

    private final class Transfer {
        private final Replica replica;
        private final int source;
        private final String folder;

        private final Offer offer;

        private final long startedAt = host.pulse.now();

        /** How much of each file is on the disk. A file is in here once it exists. */
        private final Map<Manifest.File, Long> fetched = new HashMap<>();

        /** A chunk is written while the next is fetched. If that has failed, the next use of the disk finds it here. */
        private final AtomicReference<@Nullable StorageFailure> failedWrite;

        private Round round =
                Round.newBuilder().setTransfer(host.machine.random().nextLong()).build();
        private Manifest manifest = Manifest.getDefaultInstance();
        /** Null while the disk is being waited for. */
        private Envelope.@Nullable Builder unanswered;

        private long askedAt;
        private long heardAt;
        private long roundStartedAt;
        private long fetchedBytes;
        private int roundsLeft;

        Transfer(Replica replica, int source, Offer offer, @Nullable Transfer earlier) {
            if (earlier != null && earlier.replica.equals(replica)) {
                fetched.putAll(earlier.fetched);
                failedWrite = earlier.failedWrite;
            } else {
                failedWrite = new AtomicReference<>();
            }
            this.offer = offer;
            this.replica = replica;
            this.source = source;
            this.folder = replica.folder().incoming();
        }

        void begin() {
            roundsLeft = MOST_ROUNDS;
            nextRound();
        }

        private void nextRound() {
            // A round that was never answered keeps its number, since the source may have done the work for it.
            round = round.toBuilder()
                    .setNumber(manifest.getRound().getNumber() + 1)
                    .build();
            roundStartedAt = host.pulse.now();
            ask(requestForRound());
        }

        private Envelope.Builder requestForRound() {
            return Envelope.newBuilder()
                    .setSnapshotRequest(SnapshotRequest.newBuilder()
                            .setRound(round)
                            .setLineage(manifest.getLineage())
                            .setReadThrough(offer != Offer.USUAL)
                            .setLeastIndex(replica.baseIndex()));
        }

        private void ask(Envelope.Builder request) {
            unanswered = request;
            askedAt = host.pulse.now();
            heardAt = askedAt;
            replica.send(source, request);
        }

        void onPulse() {
            if (unanswered == null) {
                // The source keeps its export, and its log, only for a reader that it hears from.
                if (host.pulse.isSecond() && host.pulse.now() - heardAt > RaftClock.PER_SECOND) {
                    replica.send(source, requestForRound());
                }
            } else if (host.pulse.now() - heardAt > PATIENCE_PULSES) {
                giveUpSource();
            } else if (host.pulse.now() - askedAt > RaftClock.PER_SECOND / 4) {
                askedAt = host.pulse.now();
                replica.send(source, unanswered);
            }
        }

        private void giveUpSource() {
            if (offer != Offer.USUAL && manifest.getFilesCount() == 0) {
                unanswered = null;
                waitForRoom("this disk has no room for it beside the old rows, which stay as node %d has offered none"
                        .formatted(source));
            } else {
                LOG.warn("Node {} stopped sending its snapshot of {}", source, replica.name());
                putAside(REST_PULSES);
            }
        }

        void receive(Manifest next) {
            if (unanswered == null || !next.getRound().equals(round)) {
                return;
            }
            heardAt = host.pulse.now();
            if (next.getFilesCount() == 0 || !unanswered.hasSnapshotRequest()) {
                return;
            }
            boolean sameFiles = next.getLineage() == manifest.getLineage();
            fetched.keySet().retainAll(Set.copyOf(next.getFilesList()));
            fetched.keySet()
                    .removeIf(file -> !SealedName.is(file.getName())
                            && !(sameFiles && file.getName().endsWith(Database.IMMUTABLE_SUFFIX)));
            manifest = next;
            Set<String> kept =
                    fetched.keySet().stream().map(Manifest.File::getName).collect(Collectors.toSet());
            Map<String, Long> reusable = next.getFilesList().stream()
                    .filter(file -> SealedName.is(file.getName()) && !kept.contains(file.getName()))
                    .collect(Collectors.toMap(Manifest.File::getName, Manifest.File::getSize));
            useDisk(
                    () -> {
                        disk.list(folder).stream()
                                .filter(name -> !kept.contains(name))
                                .forEach(name -> disk.delete(folder + "/" + name));
                        return reusable.isEmpty() ? Set.of() : replica.folder().reuse(reusable);
                    },
                    () -> fetchFile(0));
        }

        /** Goes on after the work if the rest of the snapshot has room. Neither a lack of that nor a failed write stops the node.
         *
         * @param work returns the names of the files that it has found on this disk
         */
        private void useDisk(Supplier<Set<String>> work, Runnable then) {
            unanswered = null;
            List<Manifest.File> files = manifest.getFilesList();
            long unfetchedBytes = files.stream()
                    .mapToLong(file -> file.getSize() - fetched.getOrDefault(file, 0L))
                    .sum();
            long laterBytes = manifest.getUnwrittenBytes();
            long wholeBytes = laterBytes
                    + files.stream().mapToLong(Manifest.File::getSize).sum();
            long mergeableBytes = laterBytes
                    + files.stream()
                            .filter(file -> !SealedName.is(file.getName()))
                            .mapToLong(Manifest.File::getSize)
                            .sum();
            boolean isNew = !replica.isVoter();
            long headroomBytes = isNew ? host.pressure.headroomBytes() : 0;
            host.snapshotWorker.<Runnable>call(
                    () -> {
                        try {
                            StorageFailure unwritten = failedWrite.getAndSet(null);
                            if (unwritten != null) {
                                throw unwritten;
                            }
                            Set<String> names = work.get();
                            List<Manifest.File> found = files.stream()
                                    .filter(file -> names.contains(file.getName()))
                                    .toList();
                            long wantedBytes = unfetchedBytes
                                    - found.stream()
                                            .mapToLong(Manifest.File::getSize)
                                            .sum();
                            Runnable noteFound = () -> found.forEach(file -> fetched.put(file, file.getSize()));
                            // A store also needs room to be merged. A node that is short shuts all its shards.
                            if (isNew
                                    && host.machine
                                            .engine()
                                            .isShortWith(wantedBytes + laterBytes + headroomBytes, mergeableBytes)) {
                                return () -> refuse(wholeBytes, mergeableBytes);
                            }
                            long missingBytes = wantedBytes - StoreFolder.spareBytes(disk);
                            boolean fitsInstead = missingBytes > 0
                                    && missingBytes <= replica.folder().sizeOfRows();
                            return () -> {
                                noteFound.run();
                                if (missingBytes <= 0) {
                                    then.run();
                                } else {
                                    makeRoom(missingBytes, fitsInstead, then);
                                }
                            };
                        } catch (StorageFailure failure) {
                            return () -> waitForRoom(String.valueOf(failure.getMessage()));
                        }
                    },
                    Runnable::run);
        }

        private void makeRoom(long missingBytes, boolean fitsInstead, Runnable then) {
            List<Integer> others = replica.group().members().getVotersList().stream()
                    .filter(node -> node != source && node != replica.group().self())
                    .toList();
            if (!fitsInstead || others.isEmpty() || !replica.needs(Positions.read(manifest.getPosition()))) {
                waitForRoom("this disk needs %d MiB more for it".formatted(Math.ceilDiv(missingBytes, 1 << 20)));
            } else if (offer == Offer.SECOND_READ_THROUGH) {
                replica.dropRows(then);
            } else {
                boolean hasUnreadFiles = offer == Offer.USUAL
                        && manifest.getFilesList().stream().anyMatch(file -> SealedName.is(file.getName()));
                Transfer next = hasUnreadFiles
                        ? new Transfer(replica, source, Offer.FIRST_READ_THROUGH, this)
                        : new Transfer(
                                replica,
                                others.get(host.machine.random().nextInt(others.size())),
                                Offer.SECOND_READ_THROUGH,
                                this);
                transfer = next;
                next.begin();
            }
        }

        private void refuse(long wholeBytes, long mergeableBytes) {
            refusedBytes = wholeBytes;
            refusedMergeableBytes = mergeableBytes;
            refusedAt = host.pulse.now();
            waitForRoom("this disk would be short with one more store");
        }

        private void waitForRoom(String reason) {
            withdraw();
            host.spares.deleteAll(() -> {});
            LOG.warn("The snapshot of {} is put off, and will be tried again: {}", replica.name(), reason);
            fetched.clear();
            host.snapshotWorker.run(() -> disk.delete(folder), () -> putAside(REST_FOR_ROOM_PULSES));
        }

        /** Until its lease ends, the source would keep files that merges replace, and stretch its log. It may be as short of room as this node. */
        private void withdraw() {
            Envelope.Builder request = requestForRound();
            request.getSnapshotRequestBuilder().setWithdrawn(true);
            replica.send(source, request);
        }

        private void putAside(int restPulses) {
            aside.put(replica.name(), new Aside(this, host.pulse.now(), restPulses));
            transfer = null;
        }

        private void fetchFile(int first) {
            for (int number = first; number < manifest.getFilesCount(); number++) {
                Manifest.File file = manifest.getFiles(number);
                if (fetched.getOrDefault(file, -1L) < file.getSize()) {
                    askForChunk(number, fetched.getOrDefault(file, 0L));
                    return;
                }
            }
            useDisk(Set::of, this::endRound);
        }

        private void endRound() {
            if (host.pulse.now() - roundStartedAt > SHORT_ROUND_PULSES && --roundsLeft > 0) {
                nextRound();
            } else if (replica.needs(Positions.read(manifest.getPosition()))) {
                replica.install(manifest.getTerm(), this::installed);
            } else if (replica.status().damaged()) {
                // It is older than the replica's log. The source has been told so, and its next checkpoint is due at
                // once.
                putAside(PATIENCE_PULSES);
            } else {
                discard();
            }
        }

        private void askForChunk(int file, long offset) {
            ask(Envelope.newBuilder()
                    .setChunkRequest(ChunkRequest.newBuilder()
                            .setRound(round)
                            .setExport(manifest.getExport())
                            .setFile(file)
                            .setBytesPerSecond(host.copyPace.bytesPerSecond())
                            .setOffset(offset)));
        }

        void receive(Chunk chunk) {
            ChunkRequest request = chunk.getRequest();
            if (unanswered == null || !request.equals(unanswered.getChunkRequest())) {
                return;
            }
            ByteString data = chunk.getData();
            boolean garbled = Checksum.of(data) != chunk.getCrc32C();
            if (garbled) {
                LOG.warn("A chunk of {} from node {} failed its checksum", replica.name(), source);
            }
            if (garbled || chunk.getAlreadySent()) {
                ask(Envelope.newBuilder().setChunkRequest(request.toBuilder().setAttempt(request.getAttempt() + 1)));
                return;
            }
            heardAt = host.pulse.now();
            fetchedBytes += data.size();
            host.spares.noteUse();
            Manifest.File file = manifest.getFiles(request.getFile());
            useDisk(Set::of, () -> {
                host.snapshotWorker.run(() -> write(file, request.getOffset(), data), () -> {});
                fetched.put(file, request.getOffset() + data.size());
                fetchFile(request.getFile());
            });
        }

        /** Syncs each chunk, so that the log's own sync never queues behind a whole file. */
        private void write(Manifest.File file, long offset, ByteString data) {
            try (Disk.File out = disk.open(folder + "/" + file.getName())) {
                out.write(offset, data.asReadOnlyByteBuffer());
                out.sync();
            } catch (StorageFailure failure) {
                failedWrite.set(failure);
            }
        }

        private void installed() {
            LOG.info(
                    "Installed a snapshot of {} at entry {}: {} MiB in {} rounds and {} s",
                    replica.name(),
                    manifest.getPosition().getIndex(),
                    fetchedBytes >> 20,
                    round.getNumber(),
                    (host.pulse.now() - startedAt) / RaftClock.PER_SECOND);
            transfer = null;
        }

        private void discard() {
            unanswered = null;
            host.snapshotWorker.run(() -> disk.delete(folder), () -> transfer = null);
        }
    }
}
