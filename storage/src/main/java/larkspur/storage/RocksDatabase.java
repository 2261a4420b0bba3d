package larkspur.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.stream.Stream;
import larkspur.platform.StorageFailure;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** One RocksDB instance. It keeps no write-ahead log, since the shared log holds all that follows its checkpoint. */
final class RocksDatabase implements Database {
    /** No row can have the empty key. */
    private static final byte[] CHECKPOINT_KEY = {};

    private static final byte VERSION = 1;

    private final RocksDB db;
    private final FileDisk disk;
    private final Runnable onDamage;

    RocksDatabase(RocksDB db, FileDisk disk, Runnable onDamage) {
        this.db = db;
        this.disk = disk;
        this.onDamage = onDamage;
    }

    @Override
    public @Nullable ByteString get(Key key) {
        // The binding's get reports an absent key through a C++ exception, which costs more than the look-up.
        byte[] value = db.keyMayExist(key.bytes(), null) ? read(key.bytes()) : null;
        return value == null ? null : UnsafeByteOperations.unsafeWrap(value);
    }

    @Override
    public Cursor cursor(Key from, Key to) {
        return new RocksCursor(to);
    }

    @Override
    public Position checkpoint() {
        byte[] value = read(CHECKPOINT_KEY);
        if (value == null) {
            return Position.START;
        }
        ByteBuffer fields = ByteBuffer.wrap(value);
        Versions.require("checkpoint", fields.get(), VERSION);
        return new Position(fields.getInt(), fields.getLong());
    }

    @Override
    public void write(Stream<Effect> effects, Position checkpoint) {
        // One batch lands in one memtable, and so in one file.
        try (WriteBatch batch = new WriteBatch();
                WriteOptions unlogged = new WriteOptions();
                FlushOptions flush = new FlushOptions()) {
            for (Effect effect : effects.toList()) {
                byte[] key = effect.key().bytes();
                switch (effect.kind()) {
                    case INSERT, PUT -> batch.put(key, effect.value().toByteArray());
                    case DELETE -> batch.delete(key);
                    case DELETE_RANGE -> batch.deleteRange(key, effect.value().toByteArray());
                }
            }
            batch.put(
                    CHECKPOINT_KEY,
                    ByteBuffer.allocate(1 + Integer.BYTES + Long.BYTES)
                            .put(VERSION)
                            .putInt(checkpoint.term())
                            .putLong(checkpoint.index())
                            .array());
            db.write(unlogged.setDisableWAL(true), batch);
            db.flush(flush.setWaitForFlush(true).setAllowWriteStall(true));
        } catch (RocksDBException e) {
            throw failure(e);
        }
    }

    @Override
    public void export(String folder) {
        try (Checkpoint links = Checkpoint.create(db)) {
            links.createCheckpoint(disk.locate(folder).toString());
        } catch (RocksDBException e) {
            throw failure(e);
        }
    }

    @Override
    public void close() {
        db.close();
    }

    private byte @Nullable [] read(byte[] key) {
        try {
            return db.get(key);
        } catch (RocksDBException e) {
            throw failure(e);
        }
    }

    private StorageFailure failure(RocksDBException cause) {
        return failure(db.getName(), cause, onDamage);
    }

    static StorageFailure failure(String folder, RocksDBException cause, Runnable onDamage) {
        if (cause.getStatus() != null && cause.getStatus().getCode() == Status.Code.Corruption) {
            onDamage.run();
            return new Corruption("The rows in " + folder + " are damaged: " + cause.getMessage());
        }
        return new StorageFailure("RocksDB failed in " + folder, cause);
    }

    private final class RocksCursor implements Cursor {
        private final Slice bound;
        private final ReadOptions options = new ReadOptions();
        private final RocksIterator iterator;

        RocksCursor(Key to) {
            bound = new Slice(to.bytes());
            iterator = db.newIterator(options.setIterateUpperBound(bound));
        }

        @Override
        public @Nullable Key seek(Key from) {
            iterator.seek(from.bytes());
            return key();
        }

        @Override
        public @Nullable Key next() {
            iterator.next();
            return key();
        }

        private @Nullable Key key() {
            if (iterator.isValid()) {
                return new Key(iterator.key());
            }
            try {
                iterator.status();
                return null;
            } catch (RocksDBException e) {
                throw failure(e);
            }
        }

        @Override
        public ByteString value() {
            return UnsafeByteOperations.unsafeWrap(iterator.value());
        }

        @Override
        public void close() {
            iterator.close();
            options.close();
            bound.close();
        }
    }
}
