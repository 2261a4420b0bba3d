package larkspur.backup;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import larkspur.archive.ObjectStore;

/** A backup's store as a restore reads it: with no more downloads than a slow link can carry, and through short failures. */
public final class RestoreSource implements ObjectStore {
    private static final Duration PAUSE = Duration.ofMillis(500);
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    /** Eight parts of 4 MB arrive within a bucket's two minutes for a call at 3 Mbit/s. */
    private final Semaphore parts = new Semaphore(8, true);

    /** With the parts, this stays below the 50 connections of a bucket's client, which soon gives up waiting for one. */
    private final Semaphore others = new Semaphore(40, true);

    private final ObjectStore store;

    /** Until then a failure is more likely a wrong address or key, which the operator should hear of at once. */
    private volatile boolean hasAnswered;

    private interface Read<T> {
        T run() throws IOException;
    }

    public RestoreSource(ObjectStore store) {
        this.store = store;
    }

    @Override
    public byte[] read(String name, int offset, int length) throws IOException {
        return insist(name.contains("/bases/") ? parts : others, () -> store.read(name, offset, length));
    }

    @Override
    public List<String> list(String folder) throws IOException {
        return insist(others, () -> store.list(folder));
    }

    @Override
    public List<String> children(String folder) throws IOException {
        return insist(others, () -> store.children(folder));
    }

    @Override
    public String identityOf(String name) throws IOException {
        return insist(others, () -> store.identityOf(name));
    }

    private <T> T insist(Semaphore places, Read<T> read) throws IOException {
        try {
            places.acquire();
            try {
                return repeat(read);
            } finally {
                places.release();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    private <T> T repeat(Read<T> read) throws IOException, InterruptedException {
        long deadlineNanos = 0;
        for (boolean first = true; ; first = false) {
            try {
                T result = read.run();
                hasAnswered = true;
                return result;
            } catch (NoSuchFileException | AccessDeniedException answer) {
                throw answer;
            } catch (IOException failure) {
                if (first) {
                    deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
                }
                if (!hasAnswered || System.nanoTime() - deadlineNanos > 0) {
                    throw failure;
                }
                Thread.sleep(PAUSE);
            }
        }
    }

    @Override
    public void put(String name, byte[] bytes) throws IOException {
        throw readOnly();
    }

    @Override
    public Upload beginUpload(String name) throws IOException {
        throw readOnly();
    }

    @Override
    public void delete(List<String> names) throws IOException {
        throw readOnly();
    }

    @Override
    public void cancelUploads(String folder) throws IOException {
        throw readOnly();
    }

    private IOException readOnly() {
        return new IOException("a restore changes nothing in " + store);
    }

    @Override
    public String toString() {
        return store.toString();
    }
}
