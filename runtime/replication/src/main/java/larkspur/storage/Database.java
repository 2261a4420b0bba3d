package larkspur.storage;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One store's rows as of its last checkpoint. The loop reads while one other thread writes. */
public interface Database extends AutoCloseable {
    /** Files whose names end like this never change, and their names are never used for other bytes. */
    String IMMUTABLE_SUFFIX = ".sst";

    @Nullable
    ByteString get(Key key);

    /** A cursor that ends before {@code to}, and is never sent before {@code from}. */
    Cursor cursor(Key from, Key to);

    /** While it is not allowed, a read that would wait for the disk throws {@link NotCached}. */
    void allowWaiting(boolean allowed);

    /** The last entry that has been written. */
    Position checkpoint();

    /**
     * Applies the effects, and moves the checkpoint. All of it is durable on
     * return. A crash keeps all or none, and {@link DiskFull} none.
     */
    void write(SortedEffects effects, Position checkpoint);

    /** The same, at an entry that asks for a cut. The rows as they then stand are sealed later, in the background. */
    default void write(SortedEffects effects, Position checkpoint, Cut cut) {
        write(effects, checkpoint);
    }

    /** Whether the next checkpoints are compressed even if the disk has room. That saves a fifth of their bytes, and nearly doubles their CPU. */
    default void compressCheckpoints(boolean always) {}

    /** The cut that the leader should ask for now, if any. It does not block. */
    default Cut dueCut() {
        return Cut.NONE;
    }

    /** From now on, reads may leave out the sealed rows of other times. */
    default void limitReads(Span span) {}

    /** See {@link larkspur.spi.Transaction#endsOfRuns}. It does not block. */
    default NavigableSet<Long> endsOfRuns(int table) {
        return Collections.emptyNavigableSet();
    }

    /** Starts a merge of all files, which drops every row that has been replaced or deleted. Sealed files lose only their deleted and erased rows. It does not block. */
    void mergeAll();

    /** Whether the last such merge has ended, and its inputs are deleted. */
    boolean hasMergedAll();

    /** The size of its files. It does not block. */
    default long storedBytes() {
        return 0;
    }

    /** Whether it has {@link AbsentFiles}, or files that wait for {@link FileRepairs}. Its exports are then not whole either. It does not block. */
    default boolean lacksFiles() {
        return false;
    }

    /** Empty if it has no sealed files by its nature. */
    default Optional<FileRepairs> repairs() {
        return Optional.empty();
    }

    /** Starts a merge that had to be put off, if it can be done now. It does not block, and throws if a merge has left its files in doubt. */
    void retryMerges();

    /**
     * Reads about this much more of the files, and throws {@link Corruption} if they are damaged, which it does not report.
     * Call it on the thread that writes.
     *
     * @return whether that ended a pass through all of them
     */
    boolean scrub(int bytes);

    /** Makes a folder of files that open as this database is now, whatever is written later. */
    void export(String folder);

    @Override
    void close();

    /** Opens databases in folders of the node's disk. A method that takes a callback reports damage to it before it throws. */
    interface Engine {
        /** A missing folder gives an empty database. The callback also hears of damage that is found later. */
        Database open(String folder, Runnable onDamage);

        /** Reads all of an exported database, and throws {@link Corruption} if a checksum fails. */
        void verify(String folder, Runnable onDamage);

        /** The same without its sealed files, for a caller that checks by its {@link SealedName} each one that it passes on. */
        default void verifyUnsealed(String folder, Runnable onDamage) {
            verify(folder, onDamage);
        }

        /** The checkpoint of a database that may be damaged, or the start if even that can't be read. */
        Position lastCheckpoint(String folder);

        /**
         * If a few sealed files are missing from a folder that is not open, puts empty ones in their place. The folder then opens, with
         * damage that {@link FileRepairs} can mend. Returns what is missing.
         */
        default List<Corruption> standInForMissingFiles(String folder) {
            return List.of();
        }

        default AbsentFiles absentFiles() {
            return new AbsentFiles();
        }

        /** What merges need of so much room. It does not block. */
        default MergeRoom roomForMerges(long spareBytes) {
            return MergeRoom.NONE;
        }

        /** Whether the node would refuse orders with so many more bytes on its disk, and the room to merge a database of that size. */
        default boolean isShortWith(long bytes, long databaseBytes) {
            return false;
        }

        /** While writes wait for merges, those don't rest. */
        default void hurryMerges(boolean hurry) {}

        /** While the loop is busy, no merge starts only to drop dead rows. */
        default void noteLoop(boolean busy) {}
    }
}
