package larkspur.archive;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;

/** Where the archive's files are. A name is written once, and nothing is deleted. Calls block, and any thread may make them. */
public interface ObjectStore {
    /** Once it returns, the file is durable. Nobody ever sees a part of one. Names use slashes. */
    void put(String name, byte[] bytes) throws IOException;

    /**
     * Returns fewer bytes only if the file ends sooner.
     *
     * @throws NoSuchFileException if the vault answers that it has no such file
     */
    byte[] read(String name, int offset, int length) throws IOException;

    /** Letters and digits that are the same on every node, and differ for a copy of this file, which exists. */
    String identityOf(String name) throws IOException;

    /** The names of all files in and below a folder, in no order. There are none if the folder is missing. */
    List<String> list(String folder) throws IOException;

    /** The first parts of the files' names, each once. It throws if the place itself is missing. */
    List<String> folders() throws IOException;
}
