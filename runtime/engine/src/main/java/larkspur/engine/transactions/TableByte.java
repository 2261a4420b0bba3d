package larkspur.engine.transactions;

/**
 * The first byte of a key in a Raft group, which names one table of one service. Services that share a group therefore share
 * no row, and storage can treat each table as it is used. Byte 0 is left to the group itself.
 */
public final class TableByte {
    /** The runtime's tables, and then those that a service may name. Stored: never reorder. */
    public static final String TABLES = "BCFHINOPTabcdefghijklmnopqrstuvwxyz";

    public static final int MOST_SERVICES = 255 / TABLES.length();

    private TableByte() {}

    public static byte of(int service, char table) {
        int place = TABLES.indexOf(table);
        if (place < 0 || service < 0 || service >= MOST_SERVICES) {
            throw new IllegalArgumentException("there is no room for table " + table + " of service " + service);
        }
        return (byte) (1 + service * TABLES.length() + place);
    }

    public static int service(byte first) {
        return (Byte.toUnsignedInt(first) - 1) / TABLES.length();
    }

    public static char table(byte first) {
        return TABLES.charAt((Byte.toUnsignedInt(first) - 1) % TABLES.length());
    }
}
