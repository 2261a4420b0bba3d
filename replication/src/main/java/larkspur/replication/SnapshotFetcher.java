package larkspur.replication;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;
import larkspur.platform.Disk;
import larkspur.replication.v1.Chunk;
import larkspur.replication.v1.ChunkRequest;
import larkspur.replication.v1.Envelope;
import larkspur.replication.v1.Manifest;
import larkspur.replication.v1.Round;
import larkspur.replication.v1.SnapshotRequest;
import larkspur.storage.Checksum;
import larkspur.storage.Database;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pulls snapshots, for one of the node's replicas at a time and one chunk at a time. A large one takes longer than its source
 * keeps its log, so it comes in rounds. Each fetches only the files that are new, until a round is short enough that the log
 * still goes on from it.
 */
final class SnapshotFetcher {
    static final int PATIENCE_PULSES = 5 * Pulse.PER_SECOND;

    private static final Logger LOG = LoggerFactory.getLogger(SnapshotFetcher.class);
    private static final int SHORT_ROUND_PULSES = 2 * Pulse.PER_SECOND;
    private static final int MOST_ROUNDS = 6;

    private final Host host;
    private final Disk disk;
    private @Nullable Transfer transfer;

    SnapshotFetcher(Host host) {
        this.host = host;
        this.disk = host.machine.disk();
    }

    /** Does nothing if it is busy. The leader's next heartbeat brings the replica here again. */
    void fetch(Replica replica, int source) {
        if (transfer == null) {
            LOG.info("Fetching a snapshot of {} from node {}", replica.name(), source);
            transfer = new Transfer(replica, source);
            transfer.nextRound();
        }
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
    }

    private final class Transfer {
        private final Replica replica;
        private final int source;
        private final String folder;
        private final long startedAt = host.pulse.now();
        private final Set<Manifest.File> fetched = new HashSet<>();
        private Round round =
                Round.newBuilder().setTransfer(host.machine.random().nextLong()).build();
        private Manifest manifest = Manifest.getDefaultInstance();
        /** Null while the disk is being waited for. */
        private Envelope.@Nullable Builder unanswered;

        private long askedAt;
        private long heardAt;
        private long roundStartedAt;
        private long fetchedBytes;

        Transfer(Replica replica, int source) {
            this.replica = replica;
            this.source = source;
            this.folder = replica.folder().incoming();
        }

        void nextRound() {
            round = round.toBuilder().setNumber(round.getNumber() + 1).build();
            roundStartedAt = host.pulse.now();
            ask(Envelope.newBuilder()
                    .setSnapshotRequest(SnapshotRequest.newBuilder().setRound(round)));
        }

        private void ask(Envelope.Builder request) {
            unanswered = request;
            askedAt = host.pulse.now();
            heardAt = askedAt;
            replica.send(source, request);
        }

        void onPulse() {
            if (unanswered == null) {
                return;
            }
            if (host.pulse.now() - heardAt > PATIENCE_PULSES) {
                LOG.warn("Node {} stopped sending its snapshot of {}", source, replica.name());
                discard();
            } else if (host.pulse.now() - askedAt > Pulse.PER_SECOND / 4) {
                askedAt = host.pulse.now();
                replica.send(source, unanswered);
            }
        }

        void receive(Manifest next) {
            if (unanswered == null
                    || !unanswered.hasSnapshotRequest()
                    || !next.getRound().equals(round)) {
                return;
            }
            heardAt = host.pulse.now();
            if (next.getFilesCount() == 0) {
                return;
            }
            unanswered = null;
            boolean sameFiles = next.getLineage() == manifest.getLineage();
            fetched.removeIf(file -> !sameFiles
                    || !file.getName().endsWith(Database.IMMUTABLE_SUFFIX)
                    || !next.getFilesList().contains(file));
            manifest = next;
            Set<String> kept = fetched.stream().map(Manifest.File::getName).collect(Collectors.toSet());
            host.snapshotWorker.run(
                    () -> disk.list(folder).stream()
                            .filter(name -> !kept.contains(name))
                            .forEach(name -> disk.delete(folder + "/" + name)),
                    () -> fetchFile(0));
        }

        private void fetchFile(int first) {
            for (int file = first; file < manifest.getFilesCount(); file++) {
                if (!fetched.contains(manifest.getFiles(file))) {
                    askForChunk(file, 0);
                    return;
                }
            }
            if (host.pulse.now() - roundStartedAt > SHORT_ROUND_PULSES && round.getNumber() < MOST_ROUNDS) {
                nextRound();
            } else if (replica.lacks(Positions.read(manifest.getPosition()))) {
                replica.install(manifest.getTerm(), this::installed);
            } else {
                discard();
            }
        }

        private void askForChunk(int file, long offset) {
            ask(Envelope.newBuilder()
                    .setChunkRequest(ChunkRequest.newBuilder()
                            .setRound(round)
                            .setFile(file)
                            .setOffset(offset)));
        }

        void receive(Chunk chunk) {
            ChunkRequest request = chunk.getRequest();
            if (unanswered == null || !request.equals(unanswered.getChunkRequest())) {
                return;
            }
            byte[] data = chunk.getData().toByteArray();
            if (Checksum.of(data) != chunk.getCrc32C()) {
                LOG.warn("A chunk of {} from node {} failed its checksum", replica.name(), source);
                return;
            }
            unanswered = null;
            fetchedBytes += data.length;
            Manifest.File file = manifest.getFiles(request.getFile());
            long end = request.getOffset() + data.length;
            host.snapshotWorker.run(() -> write(file, request.getOffset(), data), () -> {
                if (end < file.getSize()) {
                    askForChunk(request.getFile(), end);
                } else {
                    fetched.add(file);
                    fetchFile(request.getFile() + 1);
                }
            });
        }

        /** Syncs each chunk, so that the log's own sync never queues behind a whole file. */
        private void write(Manifest.File file, long offset, byte[] data) {
            try (Disk.File out = disk.open(folder + "/" + file.getName())) {
                out.write(offset, ByteBuffer.wrap(data));
                out.sync();
            }
        }

        private void installed() {
            LOG.info(
                    "Installed a snapshot of {} at entry {}: {} MiB in {} rounds and {} s",
                    replica.name(),
                    manifest.getPosition().getIndex(),
                    fetchedBytes >> 20,
                    round.getNumber(),
                    (host.pulse.now() - startedAt) / Pulse.PER_SECOND);
            transfer = null;
        }

        private void discard() {
            unanswered = null;
            host.snapshotWorker.run(() -> disk.delete(folder), () -> transfer = null);
        }
    }
}
