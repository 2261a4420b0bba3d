package larkspur.archive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import larkspur.platform.ClusterSecret;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SecondCopiesTest {
    private static final String NAME = "id/orders/0/00/file.zst";
    private final byte[] bytes = new byte[200_000];

    @TempDir
    Path archive;

    @TempDir
    Path backup;

    SecondCopiesTest() {
        new Random(1).nextBytes(bytes);
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "0, 200000", "0, 8388608", "65535, 2", "65536, 65536", "199999, 10", "200000, 10", "900000, 10"
    })
    void anyRangeReadsAsItWouldFromTheArchive(int offset, int length) throws IOException {
        copies(ClusterSecret.of("secret")).put(NAME, bytes);
        new FolderObjectStore(archive).put(NAME, bytes);

        assertThat(copies(ClusterSecret.of("secret")).read(NAME, offset, length))
                .isEqualTo(new FolderObjectStore(archive).read(NAME, offset, length));
    }

    @Test
    void aCopyIsEncryptedAndEndsAtItsFirstDamage() throws IOException {
        copies(ClusterSecret.of("secret")).put(NAME, bytes);
        Path file = backup.resolve(SecondCopies.FOLDER + NAME);
        byte[] stored = Files.readAllBytes(file);
        stored[100_000] ^= 1;
        Files.write(file, stored);

        assertThat(new String(stored, ISO_8859_1)).doesNotContain(new String(bytes, 0, 16, ISO_8859_1));
        assertThat(copies(ClusterSecret.of("another")).read(NAME, 0, 1)).isEmpty();
        assertThat(copies(ClusterSecret.of("secret")).read(NAME, 0, bytes.length))
                .isEqualTo(Arrays.copyOf(bytes, 65_536));
    }

    @Test
    void aCheckWritesACopyAgainUnderTheNewSecret() throws IOException {
        ByteString name = mirrored(ClusterSecret.of("old")).store(bytes);

        var _ = new FileRepair(() -> {}).mend(mirrored(new ClusterSecret("new", List.of("old"))), name);

        assertThat(mirrored(ClusterSecret.of("new")).copies().getLast().readIntact(name))
                .isEqualTo(bytes);
    }

    @Test
    void aRepairThatAnErasureOvertakesWritesNothing() throws IOException {
        ShardFiles files = mirrored(ClusterSecret.of("secret"));
        ByteString name = files.copies().getFirst().store(bytes);
        FileRepair overtaken = new FileRepair(() -> Files.delete(archive.resolve(files.pathOf(name))));

        assertThatThrownBy(() -> overtaken.mend(files, name)).isInstanceOf(IOException.class);

        assertThat(new FolderObjectStore(backup).list("archive-copy")).isEmpty();
    }

    @Test
    void anEmptyFolderOfReplacementsIsNoCopy() throws IOException {
        ShardFiles files = mirrored(ClusterSecret.of("secret"));
        ByteString original = files.store(bytes);
        ShardFiles replacements = files.replacementsOf(original);
        String replacement = replacements.pathOf(replacements.store(new byte[9]));
        files.objectStore().delete(List.of(files.pathOf(original)));
        assertThat(ShardRollCall.countCopies(List.of(files)).values()).containsExactly(2);

        Files.delete(backup.resolve(SecondCopies.FOLDER + replacement));

        assertThat(ShardRollCall.countCopies(List.of(files)).values()).containsExactly(1);
    }

    private SecondCopies copies(ClusterSecret secret) {
        return new SecondCopies(new FolderObjectStore(backup), secret, () -> {});
    }

    private ShardFiles mirrored(ClusterSecret secret) {
        return ShardFiles.orders(new MirroredStore(new FolderObjectStore(archive), copies(secret)), "id", 0);
    }
}
