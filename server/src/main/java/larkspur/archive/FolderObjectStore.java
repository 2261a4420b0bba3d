package larkspur.archive;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.SYNC;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import larkspur.platform.PrivateFiles;

/** A folder that all nodes share. It must exist: one that is missing is more likely unmounted than wanted. */
public record FolderObjectStore(Path root) implements ObjectStore {
    private static final String PARTIAL = ".partial";

    @Override
    public void put(String name, byte[] bytes) throws IOException {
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
        Path partial = root.resolve(name + PARTIAL);
        try {
            Files.move(Files.write(partial, bytes, CREATE_NEW, SYNC), root.resolve(name), ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(partial);
        }
        sync(folder);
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
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(root.resolve(folder))) {
            for (Path entry : entries) {
                String name = folder + "/" + entry.getFileName();
                if (Files.isDirectory(entry)) {
                    names.addAll(list(name));
                } else if (!name.endsWith(PARTIAL)) {
                    names.add(name);
                }
            }
        } catch (NoSuchFileException e) {
            if (!Files.isDirectory(root)) {
                throw e;
            }
        }
        return names;
    }

    @Override
    public List<String> folders() throws IOException {
        try (Stream<Path> entries = Files.list(root)) {
            return entries.filter(Files::isDirectory)
                    .map(entry -> entry.getFileName().toString())
                    .toList();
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
