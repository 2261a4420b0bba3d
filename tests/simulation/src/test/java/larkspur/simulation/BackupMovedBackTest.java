package larkspur.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.ZstdInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import larkspur.api.Topology;
import larkspur.archive.SecondCopies;
import larkspur.load.v1.Exchange;
import larkspur.platform.ClusterSecret;
import org.junit.jupiter.api.Test;

/** The backup returns to a place that it had left, and a customer was erased meanwhile. One store's files are swapped to stand for both places. */
class BackupMovedBackTest {
    private static final Plan SMALL = Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 3);
    private static final String ERASED = "customer-1";
    private static final String SECRET = "the-customers-secret";

    @Test
    void theOldSecondCopiesLoseWhatWasErased() {
        String copies = BeyondARestoreTest.outcome(SMALL, Plant.NONE, shop -> {
            shop.world.objectStores.neverStall();
            change(shop, "erase_within", "1m");
            BackupTest.turnOn(shop, Duration.ofDays(7), false);
            Exchange.Builder order = shop.world.shoppers.newOrder(ERASED);
            order.getPlaceBuilder().getContentsBuilder().putMetadata("note", SECRET);
            shop.ask(order);
            shop.place(2);
            ArchiveTest.archiveAfter(shop, Optional.of(Duration.ofSeconds(2)));
            ArchiveTest.awaitOrdersOnNodes(shop, 0);
            shop.idle(70);
            assertThat(secondCopies(shop)).contains(SECRET);

            Map<String, byte[]> oldPlace = move(shop, ObjectStores.ELSEWHERE, Map.of());
            shop.idle(70);
            shop.decide(Clients.erasing(ERASED));
            shop.idle(130);
            assertThat(secondCopies(shop)).contains(ERASED).doesNotContain(SECRET);

            move(shop, "/backup", oldPlace);
            shop.idle(300);
            return secondCopies(shop);
        });

        assertThat(copies).contains(ERASED);
        assertThat(copies).doesNotContain(SECRET);
    }

    /** Returns the files of the place that it has left. */
    private static Map<String, byte[]> move(Shop shop, String place, Map<String, byte[]> filesThere) {
        change(shop, "backup", "off");
        shop.idle(5);
        Map<String, byte[]> files = shop.world.backupStore.files();
        Map<String, byte[]> left = Map.copyOf(files);
        files.clear();
        files.putAll(filesThere);
        change(shop, "backup", place);
        return left;
    }

    private static void change(Shop shop, String setting, String value) {
        assertThat(FeedTest.change(shop, Map.of(setting, value))).isEqualTo(new Topology.Done());
    }

    private static String secondCopies(Shop shop) {
        var copies = new SecondCopies(shop.world.backupStore, ClusterSecret.of(Fleet.CLUSTER_SECRET), () -> {});
        StringBuilder text = new StringBuilder();
        for (String name : ArchiveCopyTest.copies(shop).keySet()) {
            try (InputStream plain = new ZstdInputStream(
                    new ByteArrayInputStream(copies.read(name.substring(SecondCopies.FOLDER.length()), 0, 1 << 20)))) {
                text.append(new String(plain.readAllBytes(), UTF_8));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return text.toString();
    }
}
