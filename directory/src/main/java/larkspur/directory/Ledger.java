package larkspur.directory;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import larkspur.directory.v1.Berth;
import larkspur.directory.v1.News;
import larkspur.directory.v1.Seat;
import larkspur.platform.StorageFailure;
import larkspur.replication.Store;

/** The map as rows of the directory's store, and its leader's view of it. All changes of one entry are one version. */
final class Ledger {
    private static final char SEATS = 'n';
    private static final char BERTHS = 'g';

    private final Store store;
    private final Atlas atlas;
    private final Set<Integer> concerned = new LinkedHashSet<>();
    private long sealed;

    Ledger(Founding founding, Store store) {
        this.store = store;
        this.atlas = new Atlas(founding);
        read(SEATS, Seat.parser(), atlas::put);
        read(BERTHS, Berth.parser(), atlas::put);
        sealed = atlas.version();
    }

    /** With the changes that have yet to commit. */
    Atlas atlas() {
        return atlas;
    }

    long nextVersion() {
        return sealed + 1;
    }

    void put(Seat.Builder changed) {
        Seat seat = changed.setVersion(nextVersion()).build();
        store.put(key(SEATS, String.format(Locale.ROOT, "%05d", seat.getNode())), seat.toByteString());
        atlas.put(seat);
        concerned.add(seat.getNode());
    }

    void put(Berth.Builder changed) {
        Berth berth = changed.setVersion(nextVersion()).build();
        Berth old = atlas.berth(Berths.idOf(berth));
        store.put(key(BERTHS, Berths.idOf(berth).toString()), berth.toByteString());
        atlas.put(berth);
        if (!old.getRecorded().equals(berth.getRecorded()) || old.getPlan() != berth.getPlan()) {
            concerned.addAll(Berths.nodesOf(old));
            concerned.addAll(Berths.nodesOf(berth));
        }
    }

    /** Once this entry has committed, passes on what it changed, and the nodes that have to act on it. */
    void seal(BiConsumer<News, Set<Integer>> committed) {
        if (atlas.version() > sealed) {
            News news = atlas.since(sealed);
            Set<Integer> nodes = new LinkedHashSet<>(concerned);
            store.whenCommitted(() -> committed.accept(news, nodes));
            sealed = atlas.version();
            concerned.clear();
        }
    }

    private <M> void read(char table, Parser<M> parser, Consumer<M> visitor) {
        store.scan(key(table, ""), key(table, "~"), (_, value) -> {
            try {
                visitor.accept(parser.parseFrom(value));
                return true;
            } catch (InvalidProtocolBufferException e) {
                throw new StorageFailure("Could not read a row of the directory", e);
            }
        });
    }

    private static ByteString key(char table, String name) {
        return ByteString.copyFromUtf8(table + name);
    }
}
