package larkspur.node;

/** A node can't start on this data folder, however often it is tried. */
public final class WrongFolder extends IllegalStateException {
    /** EX_CONFIG of sysexits.h. It tells a service manager to give up. */
    public static final int EXIT_CODE = 78;

    private static final long serialVersionUID = 1;

    WrongFolder(String reason) {
        super(reason);
    }

    static WrongFolder ofGoneNode(int node) {
        return new WrongFolder("Node " + node
                + " has been declared gone. Empty its data folder, and start it with --join as a new node");
    }
}
