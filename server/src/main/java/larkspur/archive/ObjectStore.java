package larkspur.archive;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;

/** Where the archive's or a backup's files are. Only a backup's notes and damaged files are ever given a second content. Calls block, and any thread may make them. */
public interface ObjectStore {
    /** A file that the store expects, and has no byte of yet. */
    interface Upload {
        /**
         * As {@link #put}.
         *
         * @throws NoSuchFileException if the upload has been cancelled, however long ago. The store itself refuses it then
         */
        void complete(byte[] bytes) throws IOException;

        /** Does nothing to a file that is complete. */
        void cancel() throws IOException;
    }

    /** Once it returns, the file is durable. Nobody ever sees a part of one. Names use slashes. */
    void put(String name, byte[] bytes) throws IOException;

    /** As {@link #put}, but returns false and writes nothing if there is such a file. Of two writers, the store lets only one succeed. */
    default boolean putIfAbsent(String name, byte[] bytes) throws IOException {
        throw new IOException(this + " can't write a file only if it is absent");
    }

    Upload beginUpload(String name) throws IOException;

    /** The stores that each hold all its files, the first choice first. */
    default List<ObjectStore> copies() {
        return List.of(this);
    }

    /**
     * Returns fewer bytes only if the file ends sooner.
     *
     * @throws NoSuchFileException if the object store answers that it has no such file
     */
    byte[] read(String name, int offset, int length) throws IOException;

    /** Letters and digits that are the same on every node, and differ for a copy of this file, which exists. */
    String identityOf(String name) throws IOException;

    /** The names of all files in and below a folder, in no order. There are none if the folder is missing. */
    List<String> list(String folder) throws IOException;

    /** The sorted last parts of the names of the files and folders that are directly in a folder, or in the store for "". It throws if the store itself is missing. */
    List<String> children(String folder) throws IOException;

    /**
     * Makes a file durable that was found in the store. Its writer may have died just before doing so, so call this before anything comes to rest on it.
     * A store that shows only durable files has nothing to do.
     */
    default void sync(String name) throws IOException {}

    /** Deletes those of these files that exist. None of them comes back after a loss of power. */
    void delete(List<String> names) throws IOException;

    /** The same, for files that another has replaced. A store whose place can change under it throws unless it finds that one in the place where it deletes. */
    default void deleteReplaced(List<String> names, String replacement) throws IOException {
        delete(names);
    }

    /** Cancels every upload that has begun in or below a folder, whoever began it, and durably deletes what it has written. That includes what a failed {@link #put} has left. */
    void cancelUploads(String folder) throws IOException;
}
