package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class KnownFailureTest {
    @Test
    void aMarkOnAnythingButAPlainTestIsAnError() {
        assertThatIllegalStateException().isThrownBy(KnownFailureTest::template).withMessageContaining("plain @Test");
    }

    @ExpectedToFail(withExceptions = KnownFailure.class)
    private static void template() {
        KnownFailure.of(() -> {});
    }
}
