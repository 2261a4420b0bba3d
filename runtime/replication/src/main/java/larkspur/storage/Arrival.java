package larkspur.storage;

import java.nio.ByteBuffer;
import larkspur.platform.Disk;

/** A sealed file on its way into databases, which link it once it is whole. It waits outside their folders, since those may be replaced meanwhile. */
record Arrival(Disk disk, String name) implements AutoCloseable {
    static final String FOLDER = StoreFolder.STORES + "/arriving";

    /** The log's own sync must not queue behind a whole file. */
    private static final int BYTES_BETWEEN_SYNCS = 4 << 20;

    void write(byte[] bytes) {
        if (StoreFolder.spareBytes(disk) < bytes.length) {
            throw new DiskFull("The disk has no room for " + name);
        }
        close();
        try (Disk.File file = disk.open(FOLDER + "/" + name)) {
            for (int at = 0; at < bytes.length; at += BYTES_BETWEEN_SYNCS) {
                file.write(at, ByteBuffer.wrap(bytes, at, Math.min(BYTES_BETWEEN_SYNCS, bytes.length - at)));
                file.sync();
            }
        }
    }

    @Override
    public void close() {
        disk.delete(FOLDER + "/" + name);
    }
}
