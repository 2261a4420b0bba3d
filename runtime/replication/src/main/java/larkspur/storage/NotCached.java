package larkspur.storage;

/** Cuts a read short that would have to wait for the disk. It is thrown only while a {@link Database} is told not to wait. */
public final class NotCached extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient Runnable fetch;

    public NotCached(Runnable fetch) {
        super(null, null, false, false);
        this.fetch = fetch;
    }

    /** Brings the bytes into the page cache. Call it off the loop. */
    public void fetch() {
        fetch.run();
    }
}
