package larkspur.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;
import larkspur.replication.v1.Envelope;
import larkspur.replication.v1.FilePiece;
import larkspur.replication.v1.FileRequest;
import larkspur.storage.Corruption;
import larkspur.storage.DiskFull;
import larkspur.storage.FileRepairs;
import larkspur.storage.Rows;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches damaged sealed files from peers, one at a time, and serves the peers' requests for them. The replica goes on meanwhile. It gives
 * up its rows for a snapshot only if none sends the file and one has other files instead, since a snapshot can't mend what every copy has.
 */
final class FileMender {
    private static final Logger LOG = LoggerFactory.getLogger(FileMender.class);

    /** Raft's messages wait behind a piece, so it takes only half a second on a link of 1 Mbit. */
    private static final int PIECE_BYTES = 64 << 10;

    private static final int REPEAT_PULSES = RaftClock.PER_SECOND;
    private static final int REST_PULSES = 5 * RaftClock.PER_SECOND;

    private record Wanted(Replica replica, long lineage, String name) {}

    private record Reader(Replica replica, int node) {}

    private final Host host;
    /** The pulse until which a file rests, once a round of the peers has not mended it. */
    private final Map<Wanted, Long> setbacks = new HashMap<>();

    /** Those for whom the disk is being read. Their repeats need no answer of their own. */
    private final Set<Reader> served = new HashSet<>();

    private @Nullable Fetch fetch;

    FileMender(Host host) {
        this.host = host;
    }

    void onPulse(Collection<Replica> replicas) {
        if (fetch != null) {
            fetch.onPulse();
        }
        if (host.pulse.isHeartbeat()) {
            setbacks.keySet().removeIf(file -> repairsOf(file).isEmpty());
            replicas.forEach(replica -> replica.repairs().ifPresent(repairs -> look(replica, repairs)));
        }
    }

    private void look(Replica replica, FileRepairs repairs) {
        repairs.setHasPeers(replica.group().hasPeers());
        for (String name : repairs.names()) {
            Wanted file = new Wanted(replica, replica.lineage(), name);
            if (fetch == null && setbacks.getOrDefault(file, 0L) <= host.pulse.now()) {
                fetch = new Fetch(file);
                fetch.askNextPeer();
            }
        }
    }

    /** Empty once the file has been mended, or has gone with a merge or with its rows. */
    private static Optional<FileRepairs> repairsOf(Wanted file) {
        return file.replica
                .repairs()
                .filter(repairs -> file.replica.lineage() == file.lineage
                        && repairs.names().contains(file.name));
    }

    void receive(Replica replica, int from, FilePiece piece) {
        if (fetch != null && fetch.file.replica.equals(replica)) {
            fetch.receive(from, piece);
        }
    }

    void serve(Replica replica, int node, FileRequest request) {
        FilePiece.Builder answer = FilePiece.newBuilder().setRequest(request).setUnusable(true);
        Reader reader = new Reader(replica, node);
        Supplier<Optional<Corruption>> read = readingOf(replica, answer);
        long lineage = replica.lineage();
        if (read == null) {
            replica.send(node, Envelope.newBuilder().setFilePiece(answer));
        } else if (served.add(reader)) {
            host.rowsWorker.call(read, damage -> {
                served.remove(reader);
                replica.send(node, Envelope.newBuilder().setFilePiece(answer));
                damage.ifPresent(found -> replica.noteDamage(found, lineage));
            });
        }
    }

    /** The work that fills the answer in, and returns any new damage. Null if this replica can't help. */
    private static @Nullable Supplier<Optional<Corruption>> readingOf(Replica replica, FilePiece.Builder answer) {
        FileRequest request = answer.getRequest();
        // The asker may be the only one that could send new rows, once it has this file.
        if (replica.hasLostRows()) {
            return () -> {
                replica.folder()
                        .salvage(request.getName(), request.getOffset(), PIECE_BYTES)
                        .ifPresent(piece -> fill(answer, piece));
                return Optional.empty();
            };
        }
        // An empty replica knows no file, but has no snapshot for which the asker should give up its rows.
        Rows rows = replica.rows();
        if (rows == null || rows.applied().index() == 0) {
            return null;
        }
        FileRepairs repairs = replica.repairs()
                .filter(own -> own.damageOf(request.getName()).isEmpty())
                .orElse(null);
        return repairs == null ? null : () -> read(repairs, answer);
    }

    private static Optional<Corruption> read(FileRepairs repairs, FilePiece.Builder answer) {
        try {
            repairs.read(answer.getRequest().getName(), answer.getRequest().getOffset(), PIECE_BYTES)
                    .ifPresentOrElse(piece -> fill(answer, piece), () -> answer.setUnknown(true));
            return Optional.empty();
        } catch (Corruption damage) {
            return Optional.of(damage);
        }
    }

    private static void fill(FilePiece.Builder answer, FileRepairs.Piece piece) {
        answer.setData(UnsafeByteOperations.unsafeWrap(piece.bytes())).setSizeOfFile(piece.sizeOfFile());
    }

    /** One round of the peers. */
    private final class Fetch {
        final Wanted file;
        private final Queue<Integer> unasked = new ArrayDeque<>();
        private ByteString bytes = ByteString.EMPTY;
        private boolean isUnknownToAPeer;
        private boolean writing;
        private int source;
        private long heardAt;

        Fetch(Wanted file) {
            this.file = file;
            Group group = file.replica.group();
            group.members().getVotersList().stream()
                    .filter(node -> node != group.self())
                    .forEach(unasked::add);
        }

        void askNextPeer() {
            Integer next = unasked.poll();
            if (next != null) {
                source = next;
                bytes = ByteString.EMPTY;
                heardAt = host.pulse.now();
                ask();
            } else if (isUnknownToAPeer) {
                fetch = null;
                setbacks.put(file, host.pulse.now() + REST_PULSES);
                repairsOf(file)
                        .flatMap(repairs -> repairs.damageOf(file.name))
                        .ifPresent(damage -> file.replica.loseRows(damage, file.lineage));
            } else {
                giveUp("no peer has sent a sound copy");
            }
        }

        private FileRequest request() {
            return FileRequest.newBuilder()
                    .setName(file.name)
                    .setOffset(bytes.size())
                    .build();
        }

        private void ask() {
            file.replica.send(source, Envelope.newBuilder().setFileRequest(request()));
        }

        void onPulse() {
            long silentPulses = host.pulse.now() - heardAt;
            if (writing) {
                return;
            }
            if (repairsOf(file).isEmpty()) {
                fetch = null;
            } else if (silentPulses > SnapshotFetcher.PATIENCE_PULSES) {
                askNextPeer();
            } else if (silentPulses > 0 && silentPulses % REPEAT_PULSES == 0) {
                ask();
            }
        }

        void receive(int from, FilePiece piece) {
            if (writing || from != source || !piece.getRequest().equals(request())) {
                return;
            }
            heardAt = host.pulse.now();
            isUnknownToAPeer |= piece.getUnknown();
            // A message's bytes stay in the buffer in which they came.
            bytes = bytes.concat(ByteString.copyFrom(piece.getData().asReadOnlyByteBuffer()));
            if (piece.getData().isEmpty()) {
                askNextPeer();
            } else if (bytes.size() < piece.getSizeOfFile()) {
                ask();
            } else {
                repairsOf(file).ifPresentOrElse(this::write, () -> fetch = null);
            }
        }

        private void write(FileRepairs repairs) {
            writing = true;
            ByteString whole = bytes;
            host.rowsWorker.<Runnable>call(
                    () -> {
                        try {
                            return repairs.mend(file.name, whole.toByteArray()) ? this::succeed : this::askNextPeer;
                        } catch (DiskFull _) {
                            return () -> giveUp("this disk has no room for a copy");
                        }
                    },
                    next -> {
                        writing = false;
                        next.run();
                    });
        }

        private void succeed() {
            LOG.info("Mended {} of {} with the copy of node {}", file.name, file.replica.name(), source);
            fetch = null;
        }

        private void giveUp(String reason) {
            fetch = null;
            if (setbacks.put(file, host.pulse.now() + REST_PULSES) == null) {
                LOG.error(
                        "{} of {} stays damaged for now, since {}. Requests that need it get 503. Delete nothing: it may be the last copy",
                        file.name,
                        file.replica.name(),
                        reason);
            }
        }
    }
}
