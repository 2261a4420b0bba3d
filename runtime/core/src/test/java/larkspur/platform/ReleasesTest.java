package larkspur.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.IntStream;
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
        assertThat(Releases.mismatch(FIRST, 0, SECOND, 0)).isEmpty();
        assertThat(Releases.mismatch(FIRST, 4, SECOND, 4)).isEmpty();
        assertThat(Releases.mismatch(SECOND, 5, FIRST, 4))
                .contains("it runs release 0.4.0 (cluster version 4), and this node 0.5.0 (cluster versions 4 to 5)."
                        + " The cluster is at version 5");
        assertThat(Releases.mismatch(THIRD, 5, SECOND, 5)).isEmpty();
        assertThat(Releases.mismatch(FIRST, 0, THIRD, 0)).isPresent();
    }

    @Test
    void aNodeThatHasTakenOlderDataOverDoesNotConnectToOneThatStillRunsAtItsVersion() {
        assertThat(Releases.mismatch(THIRD, Releases.versionOfData(THIRD, 4), SECOND, 4)
                        .orElseThrow())
                .endsWith("It is at cluster version 4");
    }

    @Test
    void aReleaseOpensOlderDataAtItsOldestVersionAndRefusesNewer() {
        assertThat(Releases.refusal(FIRST, "It", 5).orElseThrow()).contains("0.4.0", "too old");
        assertThat(Releases.refusal(THIRD, "It", 4)).isEmpty();
        assertThat(IntStream.of(0, 4, 5, 6).map(stored -> Releases.versionOfData(THIRD, stored)))
                .containsExactly(0, 5, 5, 6);
    }
}
