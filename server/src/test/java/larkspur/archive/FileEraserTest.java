package larkspur.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import larkspur.archive.v1.Entry;
import larkspur.archive.v1.Place;
import larkspur.events.OrderRef;
import larkspur.intake.orders.PersonalData;
import larkspur.intake.v1.Erasure;
import larkspur.spi.Bytes;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One file with a block for each of three customers. */
class FileEraserTest {
    private static final List<String> CUSTOMERS = List.of("ada", "bob", "cy");
    /** An eraser checks its store before it reads, after that, and before it deletes. */
    private static final int AFTER_READING = 2;

    private static final int BEFORE_DELETING = 3;

    private final List<Place> places = new ArrayList<>();
    private final OrderFiles reader = new OrderFiles();
    private ShardFiles orders;
    private ByteString file;
    private long nonces;

    @BeforeEach
    void writeFile(@TempDir Path dir) throws IOException {
        orders = ShardFiles.orders(new FolderObjectStore(dir), "a", 0);
        try (Blocks blocks = new Blocks(Bytes.of(0))) {
            for (String customer : CUSTOMERS) {
                places.add(blocks.add(List.of(Entry.newBuilder()
                        .setKey(keyOf(customer))
                        .setRow(ByteString.EMPTY)
                        .build())));
            }
            file = orders.store(blocks.bytes());
        }
    }

    @Test
    void aReaderFollowsOneReplacementAfterAnother() throws IOException {
        for (String customer : CUSTOMERS) {
            erase(customer, 0, () -> {});

            Entry order = reader.read(
                            orders,
                            places.get(CUSTOMERS.indexOf(customer)).toBuilder()
                                    .setFile(file)
                                    .build())
                    .getFirst();
            assertThat(order.getKey()).isEqualTo(keyOf(customer));
            assertThat(PersonalData.isErased(order.getRow())).isTrue();
        }
        assertThat(wholeOrdersByFile()).containsExactly(List.of());
    }

    @Test
    void twoSweepersAtOnceLeaveNeitherCustomerInAnyCopy() throws IOException {
        erase("ada", AFTER_READING, () -> erase("bob", 0, () -> {}));

        assertThat(wholeOrdersByFile()).containsOnly(List.of("cy"));
    }

    @Test
    void aSweeperThatStandsStillAcrossALaterSweepAndThenDiesWritesNoErasedData() throws IOException {
        AtomicInteger checks = new AtomicInteger();
        StoreWorker.Task standStillAndDie = () -> {
            if (checks.incrementAndGet() == AFTER_READING) {
                erase("bob", 0, () -> {});
            } else if (checks.get() > AFTER_READING) {
                throw new IOException("dead");
            }
        };

        assertThatThrownBy(() -> erase("ada", standStillAndDie)).hasMessage("dead");

        assertThat(wholeOrdersByFile()).containsExactly(List.of("ada", "cy"));
    }

    @Test
    void triesThatFailBeforeTheDeletionLeaveOneReplacement() throws IOException {
        for (int tries = 0; tries < 3; tries++) {
            assertThatThrownBy(() -> erase("ada", BEFORE_DELETING, () -> {
                        throw new IOException("down");
                    }))
                    .hasMessage("down");
        }
        assertThat(wholeOrdersByFile()).hasSize(2);

        erase("ada", 0, () -> {});

        assertThat(wholeOrdersByFile()).containsExactly(List.of("bob", "cy"));
    }

    private void erase(String customer, int moment, StoreWorker.Task meanwhile) throws IOException {
        AtomicInteger checks = new AtomicInteger();
        erase(customer, () -> {
            if (checks.incrementAndGet() == moment) {
                meanwhile.run();
            }
        });
    }

    private void erase(String customer, StoreWorker.Task atEachCheck) throws IOException {
        var _ = new FileEraser(
                        List.of(Erasure.newBuilder()
                                .setNewestOrder(keyOf(customer))
                                .build()),
                        atEachCheck)
                .eraseFrom(orders, file, Bytes.of(++nonces));
    }

    private List<List<String>> wholeOrdersByFile() throws IOException {
        List<List<String>> files = new ArrayList<>();
        for (String path : orders.objectStore().list(orders.folder())) {
            files.add(Blocks.decodeAll(orders.objectStore().read(path, 0, Integer.MAX_VALUE)).stream()
                    .filter(order -> !PersonalData.isErased(order.getRow()))
                    .map(order -> new OrderRef(order.getKey()).customer())
                    .toList());
        }
        return files;
    }

    private static ByteString keyOf(String customer) {
        return OrderRef.of(customer, 1).key();
    }
}
