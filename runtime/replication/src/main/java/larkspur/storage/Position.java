package larkspur.storage;

/** Names a log entry. Positions are ordered as Raft orders logs: by term, and then by index. */
public record Position(int term, long index) implements Comparable<Position> {
    /** Before the first entry. */
    public static final Position START = new Position(0, 0);

    @Override
    public int compareTo(Position other) {
        return term != other.term ? Integer.compare(term, other.term) : Long.compare(index, other.index);
    }

    public boolean reaches(Position other) {
        return compareTo(other) >= 0;
    }
}
