package larkspur.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HostNamesTest {
    @ParameterizedTest
    @CsvSource({
        "https://a.shop.svc.:8080/x./y, https://a.shop.svc:8080/x./y",
        "https://a.shop., https://a.shop",
        "https://a.shop/x., https://a.shop/x.",
        "http://a.shop.:8080, http://a.shop.:8080"
    })
    void theJdkGetsNoFinalDotOverTls(URI given, URI used) {
        assertThat(Urls.forJdk(given)).isEqualTo(used);
    }

    @Test
    void anUnderscoreIsNamedOnlyInAHost() {
        assertThat(Urls.hint(URI.create("http://shop_payment:9100"))).contains("underscore");
        assertThat(Urls.hint(URI.create("ftp://shop-payment/a_b"))).isEmpty();
    }
}
