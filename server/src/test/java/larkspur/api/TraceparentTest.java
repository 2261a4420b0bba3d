package larkspur.api;

import static org.assertj.core.api.Assertions.assertThat;

import larkspur.transport.Headers;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** T and P stand for a trace's id and a parent's. */
class TraceparentTest {
    @ParameterizedTest
    @CsvSource({
        "00-T-P-01,00-T-P-01",
        "00-T-P-00,00-T-P-00",
        "00-T-P-03,00-T-P-03",
        "01-T-P-0b,00-T-P-01",
        "cc-T-P-08-more,00-T-P-00"
    })
    void aValidOneGoesWithTheOrder(String sent, String passedOn) {
        assertThat(traceOf(Rig.PLACING.with("traceparent", expand(sent)))).isEqualTo(expand(passedOn));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "garbage",
                "ff-T-P-01",
                "0-T-P-01",
                "00-T-P",
                "00-T-P-1",
                "00-T-P-0A",
                "00-T-P-01-more",
                "01-T-P-01more",
                "00-Ta-P-01",
                "00-00000000000000000000000000000000-P-01",
                "00-T-0000000000000000-01",
                "00-0123456789ABCDEF0123456789ABCDEF-P-01",
                "00-T-P-01, 00-T-P-01",
                "01-T-P-01-more, 00-T-P-01"
            })
    void anInvalidOneIsIgnored(String sent) {
        assertThat(traceOf(Rig.PLACING.with("traceparent", expand(sent)))).isEmpty();
    }

    private static String traceOf(Headers headers) {
        Rig rig = new Rig();
        assertThat(rig.post(Rig.ORDERS, headers, Rig.ORDER).status()).isEqualTo(202);
        return rig.cluster.asked.getFirst().request().getPlace().getTraceparent();
    }

    private static String expand(String header) {
        return header.replace("T", "0123456789abcdef0123456789abcdef").replace("P", "00000000000000a1");
    }
}
