package larkspur.storage;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import larkspur.platform.Disk;
import larkspur.platform.StorageFailure;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the descriptors and mappings that a node's sealed files hold. A file that has not been read lately gives its own up, by the clock
 * algorithm, and is opened again by its next read. Its index stays, so that costs two system calls. Any thread may read.
 */
final class OpenFiles {
    private final int mostOpen;

    /** Guarded by itself. It may have files that have been closed for good since. */
    private final Queue<SharedFile> clock = new ArrayDeque<>();

    OpenFiles(int mostOpen) {
        this.mostOpen = mostOpen;
    }

    /** For a file that no longer changes, and stays under its name until it has been closed. */
    Disk.File open(Disk disk, String path) {
        return new SharedFile(disk, path);
    }

    private void admit(SharedFile opened) {
        SharedFile victim;
        synchronized (clock) {
            clock.add(opened);
            if (clock.size() <= mostOpen) {
                return;
            }
            victim = clock.remove();
            // Readers may mark files as fast as the hand clears them, so it goes round once at most.
            for (int passed = 0; passed < mostOpen && victim.clearMark(); passed++) {
                clock.add(victim);
                victim = clock.remove();
            }
        }
        victim.evict();
    }

    private final class SharedFile implements Disk.File {
        private final Disk disk;
        private final String path;

        /** Held while the disk opens the file, which the loop must not wait for when it only asks what is cached. */
        private final Object opening = new Object();

        private volatile boolean marked;

        // Guarded by this.
        private Disk.@Nullable File open;
        private int readers;
        private boolean evicted;

        /** Guarded by {@link #opening}. */
        private boolean closed;

        SharedFile(Disk disk, String path) {
            this.disk = disk;
            this.path = path;
        }

        @Override
        public long size() {
            Disk.File file = pin();
            try {
                return file.size();
            } finally {
                unpin();
            }
        }

        @Override
        public byte[] read(long offset, int length) {
            byte[] bytes = new byte[length];
            read(offset, bytes, length);
            return bytes;
        }

        @Override
        public void read(long offset, byte[] into, int length) {
            Disk.File file = pin();
            try {
                file.read(offset, into, length);
            } finally {
                unpin();
            }
        }

        @Override
        public boolean isCached(long offset, int length) {
            Disk.File file = pinIfOpen();
            if (file == null) {
                return false;
            }
            try {
                return file.isCached(offset, length);
            } finally {
                unpin();
            }
        }

        @Override
        public void prefetch(long offset, int length) {
            Disk.File file = pin();
            try {
                file.prefetch(offset, length);
            } finally {
                unpin();
            }
        }

        private synchronized Disk.@Nullable File pinIfOpen() {
            if (open != null) {
                readers++;
                marked = true;
            }
            return open;
        }

        private Disk.File pin() {
            Disk.File file = pinIfOpen();
            return file != null ? file : reopen();
        }

        private Disk.File reopen() {
            Disk.File file;
            synchronized (opening) {
                file = pinIfOpen();
                if (file != null) {
                    return file;
                }
                if (closed) {
                    // Opening it would make an empty file under its name.
                    throw new StorageFailure("Could not read " + path + ", which has been closed");
                }
                file = disk.open(path);
                synchronized (this) {
                    open = file;
                    evicted = false;
                    readers++;
                }
            }
            admit(this);
            return file;
        }

        private void unpin() {
            closeIfUnused(-1);
        }

        boolean clearMark() {
            boolean was = marked;
            marked = false;
            return was;
        }

        void evict() {
            synchronized (this) {
                evicted = true;
            }
            closeIfUnused(0);
        }

        private void closeIfUnused(int moreReaders) {
            Disk.File unused;
            synchronized (this) {
                readers += moreReaders;
                if (!evicted || readers > 0 || open == null) {
                    return;
                }
                unused = open;
                open = null;
            }
            unused.close();
        }

        @Override
        public void close() {
            synchronized (opening) {
                closed = true;
            }
            marked = false;
            evict();
        }

        @Override
        public void write(long offset, ByteBuffer bytes) {
            throw new UnsupportedOperationException(path + " is sealed");
        }

        @Override
        public void sync() {
            throw new UnsupportedOperationException(path + " is sealed");
        }
    }
}
