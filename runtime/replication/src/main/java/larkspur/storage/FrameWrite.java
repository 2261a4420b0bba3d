package larkspur.storage;

import org.jspecify.annotations.Nullable;

/** The write and the sync of one frame of the log. The first thread that asks does them, and any other waits for the outcome. */
public final class FrameWrite {
    private final Runnable work;
    private boolean done;
    private @Nullable RuntimeException failure;

    FrameWrite(Runnable work) {
        this.work = work;
    }

    /** The frame is durable on return. A sync that has failed is never tried again, since Linux would report success. */
    public synchronized void complete() {
        if (!done) {
            try {
                work.run();
            } catch (RuntimeException e) {
                failure = e;
            }
            done = true;
        }
        if (failure != null) {
            throw failure;
        }
    }
}
