package larkspur.archive;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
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
                fill(bytes);
                Files.move(partial, target, ATOMIC_MOVE);
            } finally {
                cancel();
            }
            force(folderOf(target));
        }

        /** A link, unlike a move, fails if the target exists, also on NFS. */
        boolean completeIfAbsent(byte[] bytes) throws IOException {
            try {
                fill(bytes);
                Files.createLink(target, partial);
            } catch (FileAlreadyExistsException _) {
                return false;
            } finally {
                Files.deleteIfExists(partial);
            }
            force(folderOf(target));
            return true;
        }

        private void fill(byte[] bytes) throws IOException {
            try (FileChannel file = FileChannel.open(partial, WRITE)) {
                Channels.newOutputStream(file).write(bytes);
                file.force(true);
            }
        }

        @Override
        public void cancel() throws IOException {
            if (Files.deleteIfExists(partial)) {
                syncIfPresent(folderOf(partial));
            }
        }
    }

    @Override
    public void put(String name, byte[] bytes) throws IOException {
        beginUpload(name).complete(bytes);
    }

    @Override
    public boolean putIfAbsent(String name, byte[] bytes) throws IOException {
        return begin(name).completeIfAbsent(bytes);
    }

    @Override
    public Upload beginUpload(String name) throws IOException {
        return begin(name);
    }

    private PartialFile begin(String name) throws IOException {
        Path folder = root;
        for (Path part : folderOf(Path.of(name))) {
            if (!Files.isDirectory(folder)) {
                throw new IOException(folder + " is not a folder");
            }
            Files.createDirectories(folder.resolve(part));
            // Even if it was there: whoever made it may have crashed before its sync.
            force(folder);
            folder = folder.resolve(part);
        }
        // An earlier try may have left its file, or may still be writing it.
        Path partial = root.resolve(name + "." + UUID.randomUUID() + PARTIAL);
        return new PartialFile(Files.createFile(partial), root.resolve(name));
    }

    @Override
    public void sync(String name) throws IOException {
        for (Path path = Path.of(name); path != null; path = path.getParent()) {
            force(root.resolve(path));
        }
        force(root);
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
        return entriesOf(folder).stream()
                .filter(name -> !name.endsWith(PARTIAL))
                .toList();
    }

    private List<String> entriesOf(String folder) throws IOException {
        try (Stream<Path> entries = Files.list(root.resolve(folder))) {
            return entries.map(entry -> entry.getFileName().toString()).sorted().toList();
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
        deleteFiles(names.stream().map(root::resolve).toList());
    }

    /** An open folder stays the same, whatever is mounted at its path. */
    @Override
    public void deleteReplaced(List<String> names, String replacement) throws IOException {
        try (DirectoryStream<Path> opened = Files.newDirectoryStream(root)) {
            if (!(opened instanceof SecureDirectoryStream<Path> place)) {
                // Linux has them. Elsewhere the gap can only be kept short.
                var _ = Files.size(root.resolve(replacement));
                delete(names);
                return;
            }
            place.newByteChannel(Path.of(replacement), Set.of(READ)).close();
            for (String name : names) {
                try {
                    place.deleteFile(Path.of(name));
                } catch (NoSuchFileException _) {
                    // Another sweeper was first.
                }
            }
        }
        tidyAfterDeleting(names.stream().map(root::resolve).toList());
    }

    private void deleteFiles(List<Path> files) throws IOException {
        for (Path file : files) {
            Files.deleteIfExists(file);
        }
        tidyAfterDeleting(files);
    }

    private void tidyAfterDeleting(List<Path> files) throws IOException {
        for (Path folder :
                files.stream().map(FolderObjectStore::folderOf).distinct().toList()) {
            try {
                // Even if the file was gone: whoever deleted it may have crashed before its sync.
                for (Path path = folder; !path.equals(root); path = folderOf(path)) {
                    syncIfPresent(path);
                    Files.deleteIfExists(path);
                }
                force(root);
            } catch (DirectoryNotEmptyException _) {
                // It has other files.
            }
        }
    }

    /** It syncs every folder that it visits, which also finishes the deletions of anyone who has crashed. */
    @Override
    public void cancelUploads(String folder) throws IOException {
        for (String child : entriesOf(folder)) {
            String name = folder + "/" + child;
            if (child.endsWith(PARTIAL)) {
                deleteFiles(List.of(root.resolve(name)));
            } else if (Files.isDirectory(root.resolve(name))) {
                cancelUploads(name);
            }
        }
        syncIfPresent(root.resolve(folder));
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

    private static Path folderOf(Path path) {
        return Objects.requireNonNull(path.getParent());
    }

    private static void syncIfPresent(Path folder) throws IOException {
        try {
            force(folder);
        } catch (NoSuchFileException _) {
            // Whoever deleted it had synced it first.
        }
    }

    private static void force(Path fileOrFolder) throws IOException {
        try (FileChannel channel = FileChannel.open(fileOrFolder)) {
            channel.force(true);
        }
    }
}
