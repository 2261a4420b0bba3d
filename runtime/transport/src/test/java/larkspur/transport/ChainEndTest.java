package larkspur.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChainEndTest {
    private static final Instant NOW = Instant.parse("2027-01-05T00:00:00Z");

    private final Map<String, KeyPair> keys = new HashMap<>();

    @ParameterizedTest
    @CsvSource({"1, 400, 400, leaf", "400, 1, 400, intermediate", "400, 400, 1, root"})
    void anyLinkMayEndTheChain(int leafDays, int intermediateDays, int rootDays, String first) throws Exception {
        Certificate[] presented = {
            issue("leaf", "intermediate", leafDays), issue("intermediate", "root", intermediateDays)
        };

        assertThat(ChainEnd.of(presented, List.of(issue("root", "root", rootDays))))
                .isEqualTo(new ChainEnd(NOW.plus(Duration.ofDays(1)), "CN=" + first));
    }

    @Test
    void anExpiredCrossSignatureAndAuthoritiesThatAreNotInUseDoNotCount() throws Exception {
        Certificate[] presented = {issue("leaf", "root", 90), issue("root", "old root", -5)};
        List<X509Certificate> trusted =
                List.of(issue("other", "other", 1), issue("root", "root", 2), issue("root", "root", 4000));

        assertThat(ChainEnd.of(presented, trusted).subject()).isEqualTo("CN=leaf");
    }

    @Test
    void aNewAuthorityOfTheSameNameDoesNotStandInForTheOneThatSigned() throws Exception {
        Certificate[] presented = {issue("leaf", "root", 90)};
        X509Certificate signer = issue("root", "root", 3);
        keys.remove("root");

        assertThat(ChainEnd.of(presented, List.of(signer, issue("root", "root", 4000)))
                        .at())
                .isEqualTo(NOW.plus(Duration.ofDays(3)));
    }

    @SuppressWarnings("JavaUtilDate") // The builder takes no other type.
    private X509Certificate issue(String name, String issuer, int days) throws Exception {
        var draft = new JcaX509v3CertificateBuilder(
                new X500Name("CN=" + issuer),
                BigInteger.ONE,
                Date.from(NOW.minus(Duration.ofDays(30))),
                Date.from(NOW.plus(Duration.ofDays(days))),
                new X500Name("CN=" + name),
                keysOf(name).getPublic());
        return new JcaX509CertificateConverter()
                .getCertificate(draft.build(new JcaContentSignerBuilder("SHA256withECDSA")
                        .build(keysOf(issuer).getPrivate())));
    }

    private KeyPair keysOf(String name) throws Exception {
        keys.putIfAbsent(name, KeyPairGenerator.getInstance("EC").generateKeyPair());
        return keys.get(name);
    }
}
