package larkspur.backup;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;

/** Hands out the results of reads in order, while the next few are under way. A bucket answers one read at a time far too slowly. */
final class ReadAhead<T> {
    private static final int MOST_UNDER_WAY = 8;

    private final Executor threads;
    private final Iterator<Callable<T>> reads;
    private final Queue<Future<T>> underWay = new ArrayDeque<>();

    ReadAhead(Executor threads, Stream<Callable<T>> reads) {
        this.threads = threads;
        this.reads = reads.iterator();
    }

    boolean hasNext() {
        return !underWay.isEmpty() || reads.hasNext();
    }

    T next() throws IOException {
        while (underWay.size() < MOST_UNDER_WAY && reads.hasNext()) {
            underWay.add(start(threads, reads.next()));
        }
        return await(underWay.remove());
    }

    static <T> Future<T> start(Executor threads, Callable<T> work) {
        FutureTask<T> task = new FutureTask<>(work);
        threads.execute(task);
        return task;
    }

    /** Throws what the work threw. */
    static <T> T await(Future<T> work) throws IOException {
        try {
            return work.get();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        } catch (ExecutionException e) {
            switch (e.getCause()) {
                case IOException failure -> throw failure;
                case RuntimeException failure -> throw failure;
                case Error failure -> throw failure;
                case null, default -> throw new IllegalStateException(e);
            }
        }
    }
}
