package larkspur.transport;

/** The protocol on one connection of a client. It knows nothing of other connections, and reports to its {@link PooledConnection}. */
interface ClientConnection {
    /** How many more calls the server would take at once. */
    int freeStreams();

    /** Whether earlier requests have left, so that another would not just lie in a buffer. */
    boolean isWritable();

    int openCalls();

    /** From here on the call is in doubt until it is answered. */
    void start(Call call, HttpRequest request);

    /** Ends the call, and sees to it that no more of its request leaves. */
    void timeOut(Call call);

    /** Closes in good order. No call is open. */
    void closeIdle();
}
