package larkspur.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RegionsFileTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({"a,number", "a b c,number", "b a,order", "b c,order", "c a,order", "a a,order"})
    void anotherNumberOrOrderIsRefusedAndNotStored(String list, String cause) throws Exception {
        RegionsFile file = new RegionsFile(folder);

        assertThat(file.update(regions(list), () -> Optional.of(regions("a b"))).orElseThrow())
                .contains("running founders", "--warehouse-url", cause);
        assertThat(file.update(regions("a b"), Optional::empty)).isEmpty();
        assertThat(file.update(regions(list), Optional::empty).orElseThrow())
                .contains(folder.toString(), "--warehouse-url", cause);
        assertThat(file.update(regions("a b"), Optional::empty)).isEmpty();
    }

    @Test
    void aNewAddressTakesTheOldOnesPlace() throws Exception {
        RegionsFile file = new RegionsFile(folder);

        assertThat(file.update(regions("a b"), Optional::empty)).isEmpty();
        assertThat(file.update(regions("a c"), Optional::empty)).isEmpty();
        assertThat(file.update(regions("c d"), Optional::empty)).isPresent();
    }

    private static ProviderRegions regions(String warehouse) {
        return new ProviderRegions(List.of("payment"), List.of(warehouse.split(" ")));
    }
}
