package larkspur.platform;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DescriptorsTest {
    @Test
    void callersLeaveDescriptorsUnderAnyLimit() {
        assertThat(Descriptors.forCallers(1024)).isEqualTo(256);
        assertThat(Descriptors.forCallers(16_384)).isEqualTo(8192);
        assertThat(Descriptors.forCallers(1 << 20)).isEqualTo(20_000);
    }

    @Test
    void sealedFilesGetHalfOfWhatIsLeft() {
        assertThat(Descriptors.forSealedFiles(1024)).isEqualTo(214);
        assertThat(Descriptors.forSealedFiles(16_384)).isEqualTo(2048);
        assertThat(Descriptors.forSealedFiles(1 << 20)).isEqualTo(16_384);
    }

    @Test
    void callersAndBothProvidersTogetherLeaveAQuarterForFiles() {
        for (long limit = 256; limit <= 1 << 16; limit += 256) {
            assertThat(Descriptors.forCallers(limit) + 2L * Descriptors.forProvider(limit))
                    .isLessThanOrEqualTo(limit - Math.min(limit / 4, 4096));
        }
        assertThat(Descriptors.forProvider(1 << 20)).isEqualTo(2048);
    }
}
