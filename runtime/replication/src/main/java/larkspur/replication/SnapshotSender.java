package larkspur.replication;

import com.google.protobuf.UnsafeByteOperations;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import larkspur.platform.Disk;
import larkspur.replication.v1.Chunk;
import larkspur.replication.v1.ChunkRequest;
import larkspur.replication.v1.Envelope;
import larkspur.replication.v1.Manifest;
import larkspur.replication.v1.Round;
import larkspur.replication.v1.SnapshotRequest;
import larkspur.storage.Checksum;
import larkspur.storage.Corruption;
import larkspur.storage.Database;
import larkspur.storage.DiskFull;
import larkspur.storage.Rows;
import larkspur.storage.SealedName;
import larkspur.storage.Worker;
import org.jspecify.annotations.Nullable;

/** Serves snapshots from exported files, which later checkpoints leave alone, at a rate that the node's peers share. */
final class SnapshotSender {
    private static final int LEASE_PULSES = 2 * SnapshotFetcher.PATIENCE_PULSES;
    /** A chunk carries at least this much of the pace, since its reader waits for a round trip and a sync after each. */
    private static final double USUAL_CHUNK_SECONDS = 0.015;

    /** In usual chunks. */
    private static final int LARGEST_CHUNK = 8;

    /** Raft's messages to the reader wait behind a chunk, and it gives its leader up after 1.1 s. */
    private static final double LONGEST_CHUNK_SECONDS = 0.75;

    private record Reader(Replica replica, int node) {
        String folder() {
            return replica.folder().outgoing(node);
        }
    }

    private static final class Export {
        final Round round;
        final long id;
        long usedAt;
        long askedAtNanos;
        long chunkBytes;
        long nextChunkNanos;
        /** A worker is using the folder, so it must stay, and further requests can wait. */
        boolean busy = true;

        @Nullable
        Manifest manifest;

        @Nullable
        ChunkRequest served;

        /** The file that it last sent a chunk of. A reader that has left another source may begin anywhere in a file. */
        int checkedFile = -1;

        Export(Round round, long id, long nowNanos) {
            this.id = id;
            this.askedAtNanos = nowNanos;
            this.nextChunkNanos = nowNanos;
            this.round = round;
        }
    }

    private final Host host;
    private final Disk disk;
    private final Map<Reader, Export> exports = new LinkedHashMap<>();
    /** By a reader's folder. They outlast its exports, which expire while a chunk is on a very slow link. */
    private final Map<String, ChunkCeiling> ceilings = new HashMap<>();

    private long nextChunkNanos;

    SnapshotSender(Host host) {
        this.host = host;
        this.disk = host.machine.disk();
        this.nextChunkNanos = host.machine.loop().nanoTime();
    }

    void offer(Replica replica, int node, SnapshotRequest request) {
        Round round = request.getRound();
        Reader reader = new Reader(replica, node);
        Export export = exports.get(reader);
        if (request.getWithdrawn()) {
            if (export != null && !export.busy && export.round.equals(round)) {
                exports.remove(reader);
                deleteFiles(reader);
            }
            return;
        }
        Rows rows = replica.rows();
        replica.checkpointer().demand(Math.max(1, request.getLeastIndex()));
        if (rows != null && rows.checkpoint().index() == 0) {
            askForPatience(reader, round);
            return;
        }
        if (rows != null && (export == null || (!export.busy && supersedes(round, export.round)))) {
            export = new Export(
                    round, host.machine.random().nextLong(), host.machine.loop().nanoTime());
            exports.put(reader, export);
            prepare(reader, export, rows.database(), request);
        }
        if (export != null && export.round.equals(round)) {
            sendManifest(reader, export);
        } else if (export != null && export.busy) {
            askForPatience(reader, round);
        }
    }

    boolean isServing(Replica replica) {
        return exports.keySet().stream().anyMatch(reader -> reader.replica.equals(replica));
    }

    private static boolean supersedes(Round next, Round last) {
        return next.getTransfer() != last.getTransfer() || next.getNumber() > last.getNumber();
    }

    private void prepare(Reader reader, Export export, Database database, SnapshotRequest request) {
        boolean verified = request.getLineage() == reader.replica.lineage();
        Manifest.Builder manifest = Manifest.newBuilder()
                .setRound(export.round)
                .setExport(export.id)
                .setLineage(reader.replica.lineage())
                .setUnwrittenBytes(reader.replica.checkpointer().unwrittenBytes());
        Runnable offer = () -> {
            export.manifest = manifest.setTerm(reader.replica.term()).build();
            export.busy = false;
            sendManifest(reader, export);
        };
        Supplier<Runnable> verify = () -> {
            reader.replica.folder().verify(reader.node, request.getReadThrough());
            return offer;
        };
        host.rowsWorker.call(() -> link(database, reader.folder(), manifest), linked -> {
            if (!linked) {
                // The reader goes on asking.
                exports.remove(reader);
            } else if (verified) {
                // Later rounds must be short, and add only files that were written moments ago.
                offer.run();
            } else {
                readFiles(host.verifyWorker, reader, manifest.getLineage(), verify);
            }
        });
    }

    /** Exports the database, and lists its files. Returns false if the disk has no room for their names. */
    private boolean link(Database database, String folder, Manifest.Builder manifest) {
        disk.delete(folder);
        try {
            database.export(folder);
        } catch (DiskFull _) {
            disk.delete(folder);
            return false;
        }
        manifest.setPosition(Positions.write(database.checkpoint()));
        for (String name : disk.list(folder)) {
            try (Disk.File file = disk.open(folder + "/" + name)) {
                manifest.addFiles(Manifest.File.newBuilder().setName(name).setSize(file.size()));
            }
        }
        return true;
    }

    /** Runs the work, and on the loop what it returns. If it meets damage instead, the snapshot is withdrawn. */
    private void readFiles(Worker worker, Reader reader, long lineage, Supplier<Runnable> work) {
        worker.<Runnable>call(
                () -> {
                    try {
                        return work.get();
                    } catch (Corruption damage) {
                        return () -> {
                            exports.remove(reader);
                            deleteFiles(reader);
                            reader.replica.noteDamage(damage, lineage);
                        };
                    }
                },
                Runnable::run);
    }

    private void deleteFiles(Reader reader) {
        String folder = reader.folder();
        host.rowsWorker.run(() -> disk.delete(folder), () -> {});
    }

    private void sendManifest(Reader reader, Export export) {
        export.usedAt = host.pulse.now();
        if (export.manifest == null) {
            askForPatience(reader, export.round);
        } else {
            reader.replica.send(reader.node, Envelope.newBuilder().setManifest(export.manifest));
        }
    }

    /** A reader gives up only on a source that is silent, however long the disk takes. */
    private void askForPatience(Reader reader, Round round) {
        reader.replica.send(
                reader.node,
                Envelope.newBuilder().setManifest(Manifest.newBuilder().setRound(round)));
    }

    void serve(Replica replica, int node, ChunkRequest request) {
        Reader reader = new Reader(replica, node);
        Export export = exports.get(reader);
        if (export == null || export.manifest == null || export.id != request.getExport()) {
            return;
        }
        if (export.busy) {
            askForPatience(reader, export.round);
            return;
        }
        // The reader repeats itself until the chunk arrives. On a slow link each further copy would hold up the next
        // chunk.
        if (request.equals(export.served)) {
            export.usedAt = host.pulse.now();
            replica.send(
                    node,
                    Envelope.newBuilder()
                            .setChunk(Chunk.newBuilder().setRequest(request).setAlreadySent(true)));
            return;
        }
        export.served = request;
        export.busy = true;
        Manifest.File file = export.manifest.getFiles(request.getFile());
        String path = reader.folder() + "/" + file.getName();
        long ceiling = ceilings.computeIfAbsent(reader.folder(), _ -> new ChunkCeiling())
                .at(path, request.getOffset());
        long ownPace = host.copyPace.bytesPerSecond();
        long pace = request.getBytesPerSecond() > 0 ? Math.min(ownPace, request.getBytesPerSecond()) : ownPace;
        export.chunkBytes = Math.min(nextChunkBytes(export, pace), ceiling);
        int length = (int) Math.min(export.chunkBytes, file.getSize() - request.getOffset());
        long lineage = export.manifest.getLineage();
        boolean needsCheck = export.checkedFile != request.getFile() && SealedName.is(file.getName());
        Supplier<Runnable> readAndSend = () -> {
            if (needsCheck) {
                SealedName.verify(disk, reader.folder(), file.getName());
            }
            Chunk chunk = read(path, request, length);
            return () -> {
                export.busy = false;
                export.checkedFile = request.getFile();
                export.usedAt = host.pulse.now();
                replica.send(node, Envelope.newBuilder().setChunk(chunk));
            };
        };
        host.machine
                .loop()
                .schedule(
                        takeTurn(export, length, ownPace, pace),
                        () -> readFiles(host.snapshotWorker, reader, lineage, readAndSend));
    }

    /**
     * A reader has one chunk on its way. Between slow nodes that is made larger, so that a repair keeps a least pace, but no
     * larger than the link has shown that it carries in good time.
     */
    private long nextChunkBytes(Export export, long bytesPerSecond) {
        long now = host.machine.loop().nanoTime();
        double seconds = (now - export.askedAtNanos) / 1e9;
        export.askedAtNanos = now;
        long usual = host.limits.chunkBytes();
        double paced = Math.max(seconds * host.copyPace.leastBytesPerSecond(), USUAL_CHUNK_SECONDS * bytesPerSecond);
        double carried = export.chunkBytes * LONGEST_CHUNK_SECONDS / seconds;
        return Math.clamp((long) Math.min(paced, carried), usual, LARGEST_CHUNK * usual);
    }

    /** All readers share this node's pace, and each may have a lower one of its own. */
    private Duration takeTurn(Export export, int bytes, long ownPace, long readersPace) {
        long now = host.machine.loop().nanoTime();
        long sharedWaitNanos = Math.max(0, nextChunkNanos - now);
        long waitNanos = Math.max(sharedWaitNanos, export.nextChunkNanos - now);
        nextChunkNanos = now + sharedWaitNanos + bytes * 1_000_000_000L / ownPace;
        export.nextChunkNanos = now + waitNanos + bytes * 1_000_000_000L / readersPace;
        return Duration.ofNanos(waitNanos);
    }

    private Chunk read(String path, ChunkRequest request, int length) {
        try (Disk.File file = disk.open(path)) {
            byte[] data = file.read(request.getOffset(), length);
            return Chunk.newBuilder()
                    .setRequest(request)
                    .setData(UnsafeByteOperations.unsafeWrap(data))
                    .setCrc32C(Checksum.of(data))
                    .build();
        }
    }

    /** An export holds on to files that compaction has replaced, so it goes once nobody asks for it. */
    void onPulse() {
        exports.entrySet().removeIf(entry -> {
            boolean expired = !entry.getValue().busy && host.pulse.now() - entry.getValue().usedAt > LEASE_PULSES;
            if (expired) {
                deleteFiles(entry.getKey());
            }
            return expired;
        });
        // A snapshot is of no use unless the log still goes on from it when it has arrived.
        host.log.stretch(!exports.isEmpty() && !host.pressure.stallsWrites());
    }
}
