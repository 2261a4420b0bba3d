package larkspur.platform;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SealTest {
    private static final byte[] KEYS = "the storefront's key".getBytes(ISO_8859_1);

    @Test
    void onlyTheSameSecretAndPurposeOpenIt() {
        byte[] sealed = Seal.ofWelcomes("secret").close(KEYS);

        assertThat(new String(sealed, ISO_8859_1)).doesNotContain("storefront");
        assertThat(Seal.ofWelcomes("secret").open(sealed)).contains(KEYS);
        assertThat(Seal.ofWelcomes("other").open(sealed)).isEmpty();
        assertThat(Seal.ofApplications("secret").open(sealed)).isEmpty();
        assertThat(Seal.ofWelcomes("secret").open(new byte[3])).isEmpty();
        sealed[15] ^= 1;
        assertThat(Seal.ofWelcomes("secret").open(sealed)).isEmpty();
    }
}
