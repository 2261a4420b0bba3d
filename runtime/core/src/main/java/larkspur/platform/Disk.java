package larkspur.platform;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * A node's data folder. Paths are relative to it and use slashes. Names are durable once a call returns, and contents once
 * they are synced. Any thread may call, and any call may throw {@link StorageFailure}.
 */
public interface Disk {
    /** The sorted names in a folder. A missing folder has none. */
    List<String> list(String folder);

    /** Opens a file, and makes it and its folders if they are missing. */
    File open(String path);

    /** Moves a file or folder in one step, to a name that is free, and makes its folders if they are missing. */
    void rename(String from, String to);

    /** Gives a file a second name, which must be free, and makes that name's folders. */
    void link(String from, String to);

    /** Gives each of a folder's files its name in another folder too. A crash may leave only some of the new names. */
    default void linkAll(String from, String to, List<String> names) {
        names.forEach(name -> link(from + "/" + name, to + "/" + name));
    }

    /** Deletes a file, or a folder and all it holds, if it is there. A crash may leave part of a folder. */
    void delete(String path);

    /**
     * How many bytes work that can wait, such as a merge or a snapshot, may add under a folder. It leaves room for the
     * writes that can't wait, and is negative once they are using that.
     */
    default long spareBytes(String folder) {
        return Long.MAX_VALUE;
    }

    /** An open file. */
    interface File extends AutoCloseable {
        long size();

        /** Reads exactly this many bytes. */
        byte[] read(long offset, int length);

        /** The same, into the start of an array. */
        default void read(long offset, byte[] into, int length) {
            System.arraycopy(read(offset, length), 0, into, 0, length);
        }

        /** Whether these bytes can probably be read without waiting for the disk. Only for a file that no longer changes. */
        default boolean isCached(long offset, int length) {
            return true;
        }

        /** Has the disk begin to read these bytes, and does not wait for them. Only for a file that no longer changes. */
        default void prefetch(long offset, int length) {}

        /** Writes all that remains of the buffer. Until the next sync, a loss of power may keep any part of it. */
        void write(long offset, ByteBuffer bytes);

        void sync();

        @Override
        void close();
    }
}
