package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretsTest {
    @Test
    void everyListOfKeysThatAnEditReplacesIsKeptUntilTheClusterHasBeenCompared(@TempDir Path dir) throws IOException {
        for (String keys : List.of("old", "old", "old,new", "new", "new")) {
            new Secrets(keys, "operator", "token", "secret").write(dir, Map.of());
        }

        assertThat(Secrets.beforeEdits(dir))
                .extracting(earlier -> earlier.get("--storefront-key"))
                .containsExactlyInAnyOrder("old", "old,new");
        Secrets.forgetEdits(dir);
        assertThat(Secrets.beforeEdits(dir)).isEmpty();
    }
}
