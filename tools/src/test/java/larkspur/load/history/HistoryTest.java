package larkspur.load.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.Run;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryTest {
    private static final int PARTITION = History.partitionOf("alice");
    private static final List<Exchange> WRITTEN = IntStream.range(0, 3)
            .mapToObj(
                    i -> Exchange.newBuilder().setCustomer("alice").setResend(i).build())
            .toList();

    @TempDir
    Path dir;

    private Path file;
    private byte[] whole;

    @BeforeEach
    void write() throws IOException {
        try (HistoryWriter writer =
                new HistoryWriter(dir, Run.newBuilder().setSeed(7).build())) {
            for (Exchange exchange : WRITTEN) {
                writer.add(exchange);
                writer.flush();
            }
            file = History.partitionFile(writer.folder(), PARTITION);
        }
        whole = Files.readAllBytes(file);
    }

    @Test
    void readsWhatWasWritten() throws IOException {
        assertThat(read(whole)).isEqualTo(WRITTEN);
        assertThat(History.all(dir).getFirst().run().getSeed()).isEqualTo(7);
        assertThat(History.all(dir).getFirst().finished()).isFalse();
    }

    @Test
    void aFileCutAnywhereReadsUpToTheCut() throws IOException {
        List<List<Exchange>> results = new ArrayList<>();
        for (int length = 0; length < whole.length; length++) {
            results.add(read(Arrays.copyOf(whole, length)));
        }

        assertThat(results.stream().distinct())
                .containsExactly(List.of(), WRITTEN.subList(0, 1), WRITTEN.subList(0, 2));
    }

    @Test
    void refusesDamageAndAnUnknownVersion() {
        whole[whole.length - 6] ^= 1;
        assertThatThrownBy(() -> read(whole)).hasMessageContaining("is damaged");
        whole[7] = 2;
        assertThatThrownBy(() -> read(whole)).hasMessageContaining("history format 2");
    }

    private List<Exchange> read(byte[] bytes) throws IOException {
        Files.write(file, bytes);
        List<Exchange> exchanges = new ArrayList<>();
        History.all(dir).getFirst().read(PARTITION, exchanges::add);
        return exchanges;
    }
}
