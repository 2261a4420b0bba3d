package larkspur.storage;

import larkspur.platform.StorageFailure;
import org.jspecify.annotations.Nullable;

/** The write and the sync of one frame of the log. The first thread that asks does them, and any other waits for the outcome. */
public final class FrameWrite {
    private final Runnable work;
    private boolean done;
    private @Nullable Throwable failure;

    FrameWrite(Runnable work) {
        this.work = work;
    }

    /**
     * The frame is durable on return. After any failure nothing is tried again, since Linux would report a second sync as a success. Every
     * call throws instead, and never a {@link DiskFull}, which callers take for a failure that can be waited out.
     */
    public synchronized void complete() {
        if (!done) {
            try {
                work.run();
            } catch (RuntimeException | Error e) {
                failure = e;
            }
            done = true;
        }
        if (failure != null) {
            throw new StorageFailure("Could not store the log's last records", failure);
        }
    }
}
