package larkspur.simulators;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import larkspur.simulators.Store.Table;
import larkspur.transport.NettyLoop;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RocksStoreTest {
    /** Each start writes a file, and RocksDB merges four of them into one whose index a start leaves out of the cache. */
    private static final int STARTS = 12;

    @ParameterizedTest
    @EnumSource(names = {"KEYS", "ORDERS"})
    void everyRowOutlastsEveryRestart(Table table, @TempDir Path folder) throws IOException {
        try (NettyLoop loop = new NettyLoop("store")) {
            for (int start = 0; start < STARTS; start++) {
                try (RocksStore store = new RocksStore(folder, loop)) {
                    for (int earlier = 0; earlier < start; earlier++) {
                        assertThat(store.get(table, row(earlier))).isEqualTo(row(earlier));
                    }
                    byte[] row = row(start);
                    var written = new CompletableFuture<Void>();
                    store.write(sink -> sink.put(table, row, row), () -> written.complete(null));
                    written.join();
                }
            }
        }
    }

    private static byte[] row(int start) {
        return ("row-" + start).getBytes(UTF_8);
    }
}
