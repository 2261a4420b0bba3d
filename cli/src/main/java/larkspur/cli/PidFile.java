package larkspur.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * A file that names a process only while that process keeps it locked. The system drops the lock when the process
 * ends, however it ends, so an id that is read here is never one that has since gone to another program.
 */
final class PidFile implements AutoCloseable {
    // Two locks: the first admits one holder, and the second says that the id in the file is by now the holder's.
    private static final long OWNED = 0;
    private static final long WRITTEN = 1;

    // A channel that nothing refers to is closed, and its locks dropped.
    private static final List<PidFile> HELD_UNTIL_EXIT = new CopyOnWriteArrayList<>();

    private final FileChannel channel;

    private PidFile(FileChannel channel) {
        this.channel = channel;
    }

    static PidFile hold(Path file) throws IOException {
        Files.createDirectories(file.toAbsolutePath().getParent());
        var channel = FileChannel.open(file, CREATE, WRITE);
        if (channel.tryLock(OWNED, 1, false) == null) {
            channel.close();
            throw new Failure("already running"
                    + holder(file)
                            .map(process -> " as process " + process.pid())
                            .orElse("")
                    + ", which holds " + file);
        }
        channel.truncate(0).write(US_ASCII.encode(ProcessHandle.current().pid() + "\n"));
        channel.lock(WRITTEN, 1, false);
        return new PidFile(channel);
    }

    static void holdUntilExit(Path file) throws IOException {
        HELD_UNTIL_EXIT.add(hold(file));
    }

    static Optional<ProcessHandle> holder(Path file) {
        try (var channel = FileChannel.open(file, READ)) {
            if (channel.tryLock(WRITTEN, 1, true) != null) {
                return Optional.empty();
            }
            var bytes = ByteBuffer.allocate(32);
            channel.read(bytes);
            String id = US_ASCII.decode(bytes.flip()).toString().strip();
            // A handle remembers when its process began, and signals no other. Asking again shows that the holder
            // was still there when the handle was made.
            var process =
                    id.matches("\\d{1,18}") ? ProcessHandle.of(Long.parseLong(id)) : Optional.<ProcessHandle>empty();
            return channel.tryLock(WRITTEN, 1, true) == null ? process : Optional.empty();
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
