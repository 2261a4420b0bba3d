package larkspur.storage;

import java.util.List;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileWriter;

/** A checkpoint's rows, written in order as one of RocksDB's own files, which it then takes whole or not at all. */
final class RocksCheckpointFile implements AutoCloseable {
    static final String NAME = "checkpoint.partial";

    private final Options options;
    private final EnvOptions fileOptions;
    private final SstFileWriter writer;
    private final String path;

    RocksCheckpointFile(FileDisk disk, String folder, Options options) throws RocksDBException {
        // RocksDB takes the file by a hard link. One that a crash left behind may be live, so it must not be
        // overwritten.
        disk.delete(folder + "/" + NAME);
        this.path = disk.locate(folder + "/" + NAME).toString();
        this.options = options;
        this.fileOptions = new EnvOptions().setAllowFallocate(false).setBytesPerSync(options.bytesPerSync());
        this.writer = new SstFileWriter(fileOptions, options);
        writer.open(path);
    }

    void put(byte[] key, byte[] value) throws RocksDBException {
        writer.put(key, value);
    }

    void delete(byte[] key) throws RocksDBException {
        writer.delete(key);
    }

    void handTo(RocksDB db) throws RocksDBException {
        writer.finish();
        try (SstFileReader reader = new SstFileReader(options);
                IngestExternalFileOptions ingestion = new IngestExternalFileOptions()) {
            // The writer drops its file from the page cache. Checking it brings it back, so the loop won't wait for the
            // disk.
            reader.open(path);
            reader.verifyChecksum();
            db.ingestExternalFile(List.of(path), ingestion.setMoveFiles(true).setWriteGlobalSeqno(false));
        }
    }

    @Override
    public void close() {
        writer.close();
        fileOptions.close();
    }
}
