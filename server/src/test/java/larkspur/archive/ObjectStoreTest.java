package larkspur.archive;

import static larkspur.archive.Syncs.syncedBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import larkspur.transport.Trust;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

class ObjectStoreTest {
    @TempDir
    Path folder;

    @Test
    void aFolderKeepsTheContract() throws IOException {
        keepsTheContract(new FolderObjectStore(folder));
    }

    @Test
    void aMissingFolderIsNotMade() {
        Path missing = folder.resolve("unmounted");
        assertThatThrownBy(() -> new FolderObjectStore(missing).put("a/label", new byte[1]))
                .hasMessage(missing + " is not a folder");
        assertThat(missing).doesNotExist();
    }

    @Test
    void aFileKeepsItsIdentityWhenItsFolderIsRenamedAndItsCopyHasAnother() throws IOException {
        Path original = Files.createDirectory(folder.resolve("original"));
        new FolderObjectStore(original).put("a/label", new byte[1]);
        String identity = new FolderObjectStore(original).identityOf("a/label");

        Path copy = Files.createDirectory(folder.resolve("a")).resolve("label");
        Files.copy(original.resolve("a/label"), copy, StandardCopyOption.COPY_ATTRIBUTES);
        Path renamed = Files.move(original, folder.resolve("renamed"));

        assertThat(new FolderObjectStore(renamed).identityOf("a/label")).isEqualTo(identity);
        assertThat(new FolderObjectStore(folder).identityOf("a/label")).isNotEqualTo(identity);
    }

    @Test
    void whatAFailedWriteHasLeftStopsNoLaterWrite() throws IOException {
        ObjectStore store = new FolderObjectStore(folder);
        var _ = store.beginUpload("a/file");

        store.put("a/file", new byte[] {1});

        assertThat(store.read("a/file", 0, 2)).containsExactly(1);
        store.delete(List.of("a/file"));
        store.cancelUploads("a");
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void deletionsAndFoundFilesAreSynced(@TempDir Path scratch) throws IOException {
        ObjectStore store = new FolderObjectStore(folder);
        store.put("a/b/kept", new byte[1]);
        store.put("a/b/erased", new byte[1]);
        var _ = store.beginUpload("a/b/cancelled");
        Path leaf = folder.resolve("a/b");

        assertThat(syncedBy(() -> store.delete(List.of("a/b/erased")), scratch)).contains(leaf);
        assertThat(syncedBy(() -> store.cancelUploads("a"), scratch)).contains(leaf);
        assertThat(syncedBy(() -> store.sync("a/b/kept"), scratch))
                .contains(leaf.resolve("kept"), leaf, folder.resolve("a"), folder);
    }

    /** {@code server/with-seaweedfs} starts the store and sets the variables. */
    @Test
    @EnabledIfEnvironmentVariable(named = "S3_ENDPOINT", matches = ".+")
    void aBucketKeepsTheContract() throws IOException {
        keepsTheContract(bucket(System.getenv("S3_SECRET_KEY")));

        assertThatThrownBy(() -> bucket("mistyped").read("a/b/file", 0, 1))
                .isInstanceOf(IOException.class)
                .isNotInstanceOf(NoSuchFileException.class)
                .hasMessageContaining("403");
    }

    private static ObjectStore bucket(String secretKey) {
        return new S3ObjectStore(
                URI.create("s3://" + System.getenv("S3_BUCKET") + "/a/prefix/"),
                URI.create(System.getenv("S3_ENDPOINT")),
                "us-east-1",
                System.getenv("S3_ACCESS_KEY"),
                secretKey,
                Trust.SYSTEM);
    }

    private static void keepsTheContract(ObjectStore objectStore) throws IOException {
        byte[] bytes = new byte[10 << 20];
        new Random(1).nextBytes(bytes);
        assertThat(objectStore.children("")).isEmpty();
        objectStore.put("a/b/file", bytes);

        assertThat(objectStore.children("")).containsExactly("a");
        assertThat(objectStore.read("a/b/file", 0, bytes.length)).isEqualTo(bytes);
        assertThat(objectStore.read("a/b/file", 70_000, 300)).isEqualTo(Arrays.copyOfRange(bytes, 70_000, 70_300));
        assertThat(objectStore.read("a/b/file", bytes.length - 2, 10)).hasSize(2);
        assertThat(objectStore.read("a/b/file", bytes.length, 10)).isEmpty();
        assertThatThrownBy(() -> objectStore.read("a/b/other", 0, 1)).isInstanceOf(NoSuchFileException.class);

        objectStore.put("a/c", new byte[1]);
        assertThat(objectStore.children("a")).containsExactly("b", "c");
        assertThat(objectStore.children("a/none")).isEmpty();
        assertThat(objectStore.list("a")).containsExactlyInAnyOrder("a/b/file", "a/c");
        objectStore.delete(List.of("a/b/file", "a/b/other"));
        assertThat(objectStore.list("a")).containsExactly("a/c");

        ObjectStore.Upload late = objectStore.beginUpload("a/b/late");
        ObjectStore.Upload elsewhere = objectStore.beginUpload("a/d/file");
        objectStore.beginUpload("a/d/given-up").cancel();
        objectStore.cancelUploads("a/b");
        assertThatThrownBy(() -> late.complete(bytes))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("a/b/late");
        elsewhere.complete(bytes);
        elsewhere.cancel();
        assertThat(objectStore.list("a")).containsExactlyInAnyOrder("a/c", "a/d/file");
        assertThat(objectStore.read("a/d/file", 0, bytes.length)).isEqualTo(bytes);

        assertThat(objectStore.putIfAbsent("e/once", new byte[] {1})).isTrue();
        assertThat(objectStore.putIfAbsent("e/once", new byte[] {2})).isFalse();
        assertThat(objectStore.read("e/once", 0, 2)).containsExactly(1);
        assertThat(objectStore.list("e")).containsExactly("e/once");
        StoreProbe.checkForBackup(objectStore, 1);
    }
}
