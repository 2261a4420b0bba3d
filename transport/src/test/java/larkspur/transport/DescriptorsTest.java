package larkspur.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DescriptorsTest {
    @Test
    void callersLeaveDescriptorsUnderAnyLimit() {
        assertThat(Descriptors.forCallers(1024)).isEqualTo(256);
        assertThat(Descriptors.forCallers(16_384)).isEqualTo(8192);
        assertThat(Descriptors.forCallers(1 << 20)).isEqualTo(20_000);
    }
}
