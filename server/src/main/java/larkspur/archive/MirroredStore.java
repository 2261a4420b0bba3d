package larkspur.archive;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.stream.Stream;

/**
 * The archive together with its second copies. Each file that is named by its checksum is written to both stores and deleted from both,
 * and it exists if either has it. The label and the notes of moves describe the archive's own place, so they are only there.
 */
record MirroredStore(ObjectStore archive, SecondCopies second) implements ObjectStore {
    @Override
    public List<ObjectStore> copies() {
        return List.of(archive, second);
    }

    @Override
    public void put(String name, byte[] bytes) throws IOException {
        if (isMirrored(name)) {
            beginUpload(name).complete(bytes);
        } else {
            archive.put(name, bytes);
        }
    }

    @Override
    public Upload beginUpload(String name) throws IOException {
        Upload toSecond = second.beginUpload(name);
        Upload toArchive;
        try {
            toArchive = archive.beginUpload(name);
        } catch (IOException e) {
            throw undone(e, toSecond::cancel);
        }
        return new Upload() {
            @Override
            public void complete(byte[] bytes) throws IOException {
                try {
                    toSecond.complete(bytes);
                } catch (IOException e) {
                    throw undone(e, toArchive::cancel);
                }
                try {
                    toArchive.complete(bytes);
                } catch (IOException e) {
                    // Otherwise each try on a full archive would leave one more file in the backup's store.
                    throw undone(e, () -> second.delete(List.of(name)));
                }
            }

            @Override
            public void cancel() throws IOException {
                toArchive.cancel();
                toSecond.cancel();
            }
        };
    }

    @Override
    public byte[] read(String name, int offset, int length) throws IOException {
        try {
            return archive.read(name, offset, length);
        } catch (NoSuchFileException missing) {
            if (!isMirrored(name)) {
                throw missing;
            }
            try {
                return second.read(name, offset, length);
            } catch (NoSuchFileException _) {
                throw missing;
            }
        }
    }

    @Override
    public String identityOf(String name) throws IOException {
        return archive.identityOf(name);
    }

    @Override
    public List<String> list(String folder) throws IOException {
        return union(archive.list(folder), second.list(folder));
    }

    /** Other clusters may be backed up to the same store, so only the archive itself says which archives' ids are this cluster's. */
    @Override
    public List<String> children(String folder) throws IOException {
        return folder.isEmpty() ? archive.children(folder) : union(archive.children(folder), second.children(folder));
    }

    @Override
    public void sync(String name) throws IOException {
        archive.sync(name);
    }

    @Override
    public void delete(List<String> names) throws IOException {
        archive.delete(names);
        second.delete(names);
    }

    /** Neither store loses a file unless it has the replacement itself. */
    @Override
    public void deleteReplaced(List<String> names, String replacement) throws IOException {
        for (ObjectStore copy : copies()) {
            var _ = copy.read(replacement, 0, 1);
        }
        for (ObjectStore copy : copies()) {
            copy.deleteReplaced(names, replacement);
        }
    }

    @Override
    public void cancelUploads(String folder) throws IOException {
        archive.cancelUploads(folder);
        second.cancelUploads(folder);
    }

    @Override
    public String toString() {
        return archive.toString();
    }

    private static boolean isMirrored(String name) {
        return name.endsWith(ShardFiles.SUFFIX);
    }

    private static List<String> union(List<String> some, List<String> others) {
        return Stream.concat(some.stream(), others.stream()).distinct().sorted().toList();
    }

    private static IOException undone(IOException failure, StoreWorker.Task undo) {
        try {
            undo.run();
        } catch (IOException e) {
            failure.addSuppressed(e);
        }
        return failure;
    }
}
