package larkspur.archive;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import larkspur.platform.PrivateFiles;

/** A folder that all nodes share. It must exist: one that is missing is more likely unmounted than wanted. */
public record FolderObjectStore(Path root) implements ObjectStore {
    private static final String PARTIAL = ".partial";

    /** Completing it never creates the partial file, so whoever deletes that file has cancelled the upload. */
    private record PartialFile(Path partial, Path target) implements Upload {
        @Override
        public void complete(byte[] bytes) throws IOException {
            try {
                try (FileChannel file = FileChannel.open(partial, WRITE)) {
                    Channels.newOutputStream(file).write(bytes);
                    file.force(true);
                }
                Files.move(partial, target, ATOMIC_MOVE);
            } finally {
                cancel();
            }
            sync(Objects.requireNonNull(target.getParent()));
        }

        @Override
        public void cancel() throws IOException {
            Files.deleteIfExists(partial);
        }
    }

    @Override
    public void put(String name, byte[] bytes) throws IOException {
        beginUpload(name).complete(bytes);
    }

    @Override
    public Upload beginUpload(String name) throws IOException {
        Path folder = root;
        for (Path part : Objects.requireNonNull(Path.of(name).getParent())) {
            if (!Files.isDirectory(folder)) {
                throw new IOException(folder + " is not a folder");
            }
            Files.createDirectories(folder.resolve(part));
            // Even if it was there: whoever made it may have crashed before its sync.
            sync(folder);
            folder = folder.resolve(part);
        }
        return new PartialFile(Files.createFile(root.resolve(name + PARTIAL)), root.resolve(name));
    }

    @Override
    public byte[] read(String name, int offset, int length) throws IOException {
        try (FileChannel file = FileChannel.open(root.resolve(name));
                InputStream bytes = Channels.newInputStream(file.position(offset))) {
            return bytes.readNBytes(length);
        }
    }

    /** The file's inode. Its device is left out, since each machine numbers a network mount for itself. */
    @Override
    public String identityOf(String name) throws IOException {
        return Long.toUnsignedString((Long) Files.getAttribute(root.resolve(name), "unix:ino"));
    }

    @Override
    public List<String> list(String folder) throws IOException {
        List<String> names = new ArrayList<>();
        for (String child : children(folder)) {
            String name = folder + "/" + child;
            names.addAll(Files.isDirectory(root.resolve(name)) ? list(name) : List.of(name));
        }
        return names;
    }

    @Override
    public List<String> children(String folder) throws IOException {
        try (Stream<Path> entries = Files.list(root.resolve(folder))) {
            return entries.map(entry -> entry.getFileName().toString())
                    .filter(name -> !name.endsWith(PARTIAL))
                    .sorted()
                    .toList();
        } catch (NoSuchFileException | NotDirectoryException e) {
            if (!Files.isDirectory(root)) {
                throw new IOException(root + " is not a folder", e);
            }
            return List.of();
        }
    }

    /** Also deletes the folders that this leaves empty. */
    @Override
    public void delete(List<String> names) throws IOException {
        for (String name : names) {
            try {
                for (Path path = Path.of(name); path != null; path = path.getParent()) {
                    Files.deleteIfExists(root.resolve(path));
                }
            } catch (DirectoryNotEmptyException _) {
                // It has other files.
            }
        }
    }

    @Override
    public void cancelUploads(String folder) throws IOException {
        if (Files.isDirectory(root.resolve(folder))) {
            try (Stream<Path> paths = Files.walk(root.resolve(folder))) {
                for (Path partial :
                        paths.filter(path -> path.toString().endsWith(PARTIAL)).toList()) {
                    Files.deleteIfExists(partial);
                }
            }
        }
    }

    /** Closes each archive's top folder to other users. That covers its files, which may be too many to visit at a start. */
    void makePrivate() throws IOException {
        if (Files.isDirectory(root)) {
            for (String id : Labels.idsIn(this)) {
                PrivateFiles.restrict(root.resolve(id));
            }
        }
    }

    @Override
    public String toString() {
        return root.toString();
    }

    private static void sync(Path folder) throws IOException {
        try (FileChannel names = FileChannel.open(folder)) {
            names.force(true);
        }
    }
}
