package larkspur.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import larkspur.platform.StorageFailure;

/** Makes a disk's calls to the file system, and knows those that have not returned. Any thread may use it. */
final class DiskCalls {
    interface Call<T> {
        T run() throws IOException;
    }

    /** A call that has begun. */
    static final class Open {
        final String verb;
        final Path path;
        final CompletableFuture<Boolean> returned = new CompletableFuture<>();
        /** How often {@link HungDiskGuard} has seen it. */
        int looks;

        private Open(String verb, Path path) {
            this.verb = verb;
            this.path = path;
        }

        @Override
        public String toString() {
            return verb + " " + path;
        }
    }

    final Set<Open> open = ConcurrentHashMap.newKeySet();

    <T> T make(String verb, Path path, Call<T> call) throws IOException {
        Open begun = new Open(verb, path);
        open.add(begun);
        try {
            return call.run();
        } finally {
            open.remove(begun);
            begun.returned.complete(true);
        }
    }

    /** The same, but any error is a {@link StorageFailure}. */
    <T> T attempt(String verb, Path path, Call<T> call) {
        try {
            return make(verb, path, call);
        } catch (IOException e) {
            throw new StorageFailure("Could not " + verb + " " + path, e);
        }
    }
}
