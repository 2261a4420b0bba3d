package larkspur.replication;

import larkspur.replication.v1.LogPosition;
import larkspur.storage.Position;

/** Positions to and from the wire. */
final class Positions {
    private Positions() {}

    static Position read(LogPosition position) {
        return new Position(position.getTerm(), position.getIndex());
    }

    static LogPosition write(Position position) {
        return write(position.term(), position.index());
    }

    static LogPosition write(int term, long index) {
        return LogPosition.newBuilder().setTerm(term).setIndex(index).build();
    }
}
