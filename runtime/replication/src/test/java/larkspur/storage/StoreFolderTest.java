package larkspur.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreFolderTest {
    @TempDir
    Path root;

    @Test
    void aStartAfterDamageFindsTheDamageInOtherStoresToo() throws IOException {
        try (FileDisk disk = new FileDisk(root)) {
            SortedEngine engine = new SortedEngine(disk, Fixtures.MERGES);
            for (String store : List.of("found-0", "unnoticed-0", "sound-0")) {
                try (Database rows =
                        new StoreFolder(disk, engine, store).recover(true).database()) {
                    Key key = Key.of(ByteString.copyFromUtf8("key"));
                    rows.write(
                            SortedEffects.of(
                                    Stream.of(new Effect(Effect.Kind.PUT, key, ByteString.copyFromUtf8("value")))),
                            new Position(1, 1));
                }
            }
            for (String name : disk.list("stores/unnoticed-0/rows")) {
                if (name.endsWith(Database.IMMUTABLE_SUFFIX)) {
                    Path file = root.resolve("stores/unnoticed-0/rows/" + name);
                    byte[] bytes = Files.readAllBytes(file);
                    bytes[5] ^= 1;
                    Files.write(file, bytes);
                }
            }
            StoreFolder.inspectAfterDamage(disk, engine);
            assertThat(disk.list("stores/unnoticed-0")).doesNotContain("damaged");

            disk.open("stores/found-0/damaged").close();
            StoreFolder.inspectAfterDamage(disk, engine);
            assertThat(disk.list("stores/unnoticed-0")).contains("damaged");
            assertThat(disk.list("stores/sound-0")).doesNotContain("damaged");
        }
    }
}
