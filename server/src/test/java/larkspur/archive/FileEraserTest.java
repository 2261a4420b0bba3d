package larkspur.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import larkspur.archive.v1.Entry;
import larkspur.archive.v1.Place;
import larkspur.events.OrderRef;
import larkspur.intake.changes.PersonalData;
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
    private final Map<ShardFiles, FileEraser.Replaced> undeleted = new HashMap<>();

    /** What happens to the next call that matches, as its method and its first argument. */
    private String faultyCall = "";

    private Fault fault = result -> result;

    private interface Fault {
        Object change(Object result) throws IOException;
    }

    @BeforeEach
    void writeFile(@TempDir Path dir) throws IOException {
        orders = ShardFiles.orders(withFaults(new FolderObjectStore(dir)), "a", 0);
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

            Entry order = read(customer);
            assertThat(order.getKey()).isEqualTo(keyOf(customer));
            assertThat(PersonalData.isErased(order.getRow())).isTrue();
        }
        assertThat(wholeOrdersByFile()).containsExactly(List.of());
    }

    @Test
    void aCopyThatIsMountedJustBeforeADeletionLosesNothing(@TempDir Path dir) throws IOException {
        Path mount = Files.createDirectory(dir.resolve("mount"));
        Path copy = Files.createDirectory(dir.resolve("copy"));
        byte[] original = orders.readIntact(file);
        for (Path place : List.of(copy, mount)) {
            orders = ShardFiles.orders(new FolderObjectStore(place), "a", 0);
            orders.store(original);
        }

        Throwable failure = catchThrowable(() -> erase("ada", BEFORE_DELETING, () -> {
            Files.move(mount, dir.resolve("unmounted"));
            Files.move(copy, mount);
        }));

        assertThat(wholeOrdersByFile()).containsExactly(CUSTOMERS);
        assertThat(failure).isInstanceOf(IOException.class);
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
            // A later try goes straight to the deletion.
            int moment = tries == 0 ? BEFORE_DELETING : 1;
            assertThatThrownBy(() -> erase("ada", moment, () -> {
                        throw new IOException("down");
                    }))
                    .hasMessage("down");
        }
        assertThat(wholeOrdersByFile()).hasSize(2);

        erase("ada", 0, () -> {});

        assertThat(wholeOrdersByFile()).containsExactly(List.of("bob", "cy"));
    }

    @Test
    void aBadReadBackDeletesNoReplacementThatAnotherSweeperHasFound() throws IOException {
        faultyCall = "read " + orders.replacementsOf(file).folder() + "/.*";
        fault = _ -> {
            erase("stranger", () -> {});
            return new byte[0];
        };

        assertThatThrownBy(() -> erase("ada", () -> {})).isInstanceOf(IOException.class);

        assertThat(wholeOrdersByFile()).containsExactly(List.of("bob", "cy"));
    }

    @Test
    void aReplacementThatACrashMayHaveLeftUnsyncedIsNotReliedOn() throws IOException {
        assertThatThrownBy(() -> erase("ada", BEFORE_DELETING, () -> {
                    throw new IOException("dead");
                }))
                .hasMessage("dead");
        List<String> unsynced =
                orders.objectStore().list(orders.replacementsOf(file).folder());
        undeleted.clear();

        erase("ada", () -> {});
        orders.objectStore().delete(unsynced);

        assertThat(wholeOrdersByFile()).containsExactly(List.of("bob", "cy"));
    }

    @Test
    void aListingThatMissesEveryVersionFailsNoReadAndEndsNoErasure() throws IOException {
        erase("ada", () -> {});
        fault = _ -> List.of();

        faultyCall = "list .*";
        assertThat(read("bob").getKey()).isEqualTo(keyOf("bob"));
        faultyCall = "list .*";
        assertThatThrownBy(() -> erase("bob", () -> {})).hasMessageContaining("is missing");
        faultyCall = "list .*|children a/orders/0/..";
        assertThat(orders.list()).containsExactly(file);
    }

    @Test
    void aReaderGoesBackToAnOriginalThatHasBeenPutBack() throws IOException {
        byte[] original = orders.readIntact(file);
        erase("ada", () -> {});
        Entry before = read("bob");

        orders.objectStore().delete(orders.objectStore().list(orders.folder()));
        orders.store(original);

        assertThat(read("bob")).isEqualTo(before);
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
        FileEraser eraser = new FileEraser(
                List.of(Erasure.newBuilder().setNewestOrder(keyOf(customer)).build()), atEachCheck, undeleted);
        try {
            while (eraser.eraseFrom(orders, file, Bytes.of(++nonces)) instanceof FileEraser.Replaced replaced) {
                eraser.deleteOld(replaced);
            }
        } catch (ShardFiles.CancelledException _) {
            erase(customer, atEachCheck);
        }
    }

    private ObjectStore withFaults(ObjectStore store) {
        return (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (proxy, method, arguments) -> {
                    if (method.getName().equals("copies")) {
                        return List.of(proxy);
                    }
                    try {
                        Object result = method.invoke(store, arguments);
                        if (arguments == null || !(method.getName() + " " + arguments[0]).matches(faultyCall)) {
                            return result;
                        }
                        faultyCall = "";
                        return fault.change(result);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }

    private Entry read(String customer) throws IOException {
        return reader.read(
                        orders,
                        places.get(CUSTOMERS.indexOf(customer)).toBuilder()
                                .setFile(file)
                                .build())
                .getFirst();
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
