package larkspur.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import larkspur.platform.Disk;
import larkspur.platform.StorageFailure;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the rows that the first release kept in RocksDB into a sorted file. It only reads RocksDB's files, so it may be repeated. */
final class RocksImport {
    private static final Logger LOG = LoggerFactory.getLogger(RocksImport.class);
    private static final String MANIFEST_POINTER = "CURRENT";
    /** RocksDB would take a number for one of its own files. */
    private static final String NAME = "imported" + Database.IMMUTABLE_SUFFIX;

    private static final byte CHECKPOINT_VERSION = 1;

    private RocksImport() {}

    static boolean isNeeded(Disk disk, String folder) {
        return disk.list(folder).contains(MANIFEST_POINTER);
    }

    /** Returns the manifest that puts the copy in force, once it is written. */
    static Manifest copy(FileDisk disk, String folder) {
        LOG.info("Converting the rows in {} from RocksDB", folder);
        requireItsManifest(disk, folder);
        disk.delete(folder + "/" + NAME);
        loadRocksDb(disk.locate(folder));
        try (Options options = new Options();
                RocksDB db = RocksDB.openReadOnly(options, disk.locate(folder).toString());
                RocksIterator rows = db.newIterator();
                SortedFileWriter writer = new SortedFileWriter(disk.open(folder + "/" + NAME), Block.Packing.SMALL)) {
            Position checkpoint = Position.START;
            for (rows.seekToFirst(); rows.isValid(); rows.next()) {
                byte[] key = rows.key();
                if (key.length == 0) {
                    checkpoint = decodeCheckpoint(ByteBuffer.wrap(rows.value()));
                } else {
                    writer.add(new Effect(
                            Effect.Kind.INSERT, new Key(key), UnsafeByteOperations.unsafeWrap(rows.value())));
                }
            }
            rows.status();
            writer.finish(true);
            try (SortedFile copy = new SortedFile(disk, new IndexCache(0), folder, NAME)) {
                return new Manifest(0, checkpoint, List.of(Manifest.Entry.of(copy, Cut.NONE)), Optional.empty());
            }
        } catch (RocksDBException e) {
            if (e.getStatus() != null && e.getStatus().getCode() == Status.Code.Corruption) {
                throw new Corruption("The rows in " + folder + " are damaged: " + e.getMessage());
            }
            throw new StorageFailure("RocksDB failed in " + folder, e);
        }
    }

    /** Unpacks the library beside the old files, and it is deleted with them. /tmp is more often full or noexec, and would keep a killed process's copy. */
    private static void loadRocksDb(Path folder) {
        try {
            NativeLibraryLoader.getInstance().loadLibrary(folder.toString());
        } catch (IOException | UnsatisfiedLinkError e) {
            throw new StorageFailure(
                    "Can't run RocksDB's library from " + folder + ". If that disk is mounted noexec, unzip the build's"
                            + " lib/org.rocksdb.rocksdbjni.jar into its lib/native",
                    e);
        }
    }

    private static Position decodeCheckpoint(ByteBuffer fields) {
        Versions.require("checkpoint", fields.get(), CHECKPOINT_VERSION);
        return new Position(fields.getInt(), fields.getLong());
    }

    /** RocksDB calls any other missing file corruption, but this one an I/O error, which would stop every start. */
    private static void requireItsManifest(Disk disk, String folder) {
        try (Disk.File pointer = disk.open(folder + "/" + MANIFEST_POINTER)) {
            String name = new String(pointer.read(0, Math.toIntExact(pointer.size())), US_ASCII).strip();
            if (!disk.list(folder).contains(name)) {
                throw new Corruption("The rows in " + folder + " are damaged: RocksDB's manifest is missing");
            }
        }
    }
}
