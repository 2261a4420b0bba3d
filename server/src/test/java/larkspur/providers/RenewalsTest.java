package larkspur.providers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import larkspur.engine.fence.Witness;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A proxy can answer anything, and a wrong reading of a renewal's answer would close a shard. */
class RenewalsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            <html>                                                               | /v1/leases
            {'leases': [{'caller': 'a', 'fence': null}]}                         | renewal
            {'renewal': '3', 'leases': [{'caller': 'a', 'fence': null}]}         | renewal
            {'renewal': -1, 'leases': [{'caller': 'a', 'fence': null}]}          | renewal
            {'renewal': 1e40, 'leases': [{'caller': 'a', 'fence': null}]}        | renewal
            {'renewal': 3}                                                       | lack a caller
            {'renewal': 3, 'leases': [{'caller': 'b', 'fence': null}]}           | lack a caller
            {'renewal': 3, 'leases': [{'caller': 'a'}]}                          | or its fence
            {'renewal': 3, 'leases': [{'caller': 'a', 'fence': 'x'}]}            | not in the form
            {'renewal': 3, 'leases': [{'caller': 'a', 'fence': 7}]}              | /v1/leases
            {'renewal': 3, 'leases': [{'caller': 'a', 'fence': null, 'previous': 'x'}]} | not in the form
            """)
    void anAnswerThatIsNotWholeIsAFailureThatNamesItsFlaw(String body, String flaw) {
        assertThat(read(200, body))
                .isInstanceOfSatisfying(
                        Witness.Failed.class,
                        failed -> assertThat(failed.error()).contains(flaw));
    }

    @Test
    void whatAnAdapterLacksMayBeNullEmptyOrLeftOut() {
        assertThat(read(200, "{'renewal': 3, 'leases': [{'caller': 'a', 'fence': null, 'highest': ''}]}"))
                .isEqualTo(new Witness.Renewed(
                        3, Map.of("a", new Witness.LeaseState(Optional.empty(), Optional.empty(), Optional.empty()))));
    }

    @Test
    void onlyAnUnknownRouteMeansThatTheAdapterKeepsNoLeases() {
        assertThat(read(404, "")).isEqualTo(new Witness.KeepsNoLeases());
        assertThat(read(503, "")).isInstanceOf(Witness.Failed.class);
    }

    private static Witness.RenewAnswer read(int status, String body) {
        return Renewals.read(
                HttpResponse.of(
                        status, "application/json", body.replace('\'', '"').getBytes(UTF_8)),
                Set.of("a"));
    }
}
