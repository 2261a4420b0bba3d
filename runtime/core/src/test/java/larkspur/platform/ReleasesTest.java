package larkspur.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import larkspur.platform.v1.Release;
import org.junit.jupiter.api.Test;

class ReleasesTest {
    private static final Release FIRST = Releases.of("0.4.0", 4, 4);
    private static final Release SECOND = Releases.of("0.5.0", 4, 5);
    private static final Release THIRD = Releases.of("0.6.0", 5, 6);

    @Test
    void theCurrentReleaseIsNamedAsInThePom() {
        assertThat(Path.of("pom.xml")).content().contains("<version>" + Releases.CURRENT.getName() + "</version>");
    }

    @Test
    void twoReleasesWorkTogetherOnlyInAVersionThatBothSpeak() {
        assertThat(Releases.mismatch(FIRST, SECOND, 0)).isEmpty();
        assertThat(Releases.mismatch(FIRST, SECOND, 4)).isEmpty();
        assertThat(Releases.mismatch(SECOND, FIRST, 5))
                .contains("it runs release 0.4.0 (cluster version 4), and this node 0.5.0 (cluster versions 4 to 5)."
                        + " The cluster is at version 5");
        assertThat(Releases.mismatch(SECOND, THIRD, 4)).isPresent();
        assertThat(Releases.mismatch(FIRST, THIRD, 0)).isPresent();
    }

    @Test
    void aRefusalSaysWhetherTheReleaseIsTooOldOrTooNew() {
        assertThat(Releases.refusal(FIRST, "It", 5).orElseThrow()).contains("0.4.0", "too old");
        assertThat(Releases.refusal(THIRD, "It", 4).orElseThrow()).contains("0.6.0", "too new");
        assertThat(Releases.refusal(THIRD, "It", 0)).isEmpty();
    }
}
