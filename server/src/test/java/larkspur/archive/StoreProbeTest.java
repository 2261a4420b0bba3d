package larkspur.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoreProbeTest {
    @Test
    void aSoundStoreIsLeftAsItWas(@TempDir Path dir) throws IOException {
        StoreProbe.checkForBackup(new FolderObjectStore(dir), 1);

        assertThat(dir).isEmptyDirectory();
    }

    @Test
    void aStoreThatReplacesAFileWhichItWasToldToWriteOnlyIfAbsentTakesNoBackup(@TempDir Path dir) {
        ObjectStore store = (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, method, arguments) -> method.getName().equals("putIfAbsent")
                        ? true
                        : method.invoke(new FolderObjectStore(dir), arguments));

        assertThatThrownBy(() -> StoreProbe.checkForBackup(store, 1)).hasMessageContaining("ignores If-None-Match");
    }

    @ParameterizedTest
    @CsvSource({"list, does not show a file", "delete, keeps a file"})
    void aStoreThatIgnoresOneKindOfCallIsRefused(String ignored, String cause, @TempDir Path dir) {
        ObjectStore store = (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, method, arguments) -> method.getName().equals(ignored)
                        ? List.of()
                        : method.invoke(new FolderObjectStore(dir), arguments));

        assertThatThrownBy(() -> StoreProbe.check(store, 1)).hasMessageContaining(cause);
    }
}
