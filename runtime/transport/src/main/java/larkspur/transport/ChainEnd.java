package larkspur.transport;

import java.security.GeneralSecurityException;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The certificate of a chain that expires first, from which moment the whole chain is refused.
 *
 * @param subject that certificate's name, such as {@code CN=Example Issuing CA}
 */
public record ChainEnd(Instant at, String subject) {
    private static final Comparator<X509Certificate> BY_END = Comparator.comparing(X509Certificate::getNotAfter);

    /**
     * Follows the chain from its leaf to a trusted authority, which counts too. Certificates that are not on that path don't count, since
     * servers often send an expired cross-signature, and a CA's file may keep the certificate that a renewal has replaced.
     */
    static ChainEnd of(Certificate[] presented, List<X509Certificate> authorities) {
        List<X509Certificate> unused = new ArrayList<>();
        for (Certificate each : presented) {
            unused.add((X509Certificate) each);
        }
        List<X509Certificate> path = new ArrayList<>();
        for (Optional<X509Certificate> next = Optional.of(unused.getFirst()); next.isPresent(); ) {
            X509Certificate link = next.get();
            unused.remove(link);
            path.add(link);
            Optional<X509Certificate> authority = issuerOf(link, authorities);
            authority.ifPresent(path::add);
            next = authority.isPresent() ? Optional.empty() : issuerOf(link, unused);
        }
        X509Certificate first = Collections.min(path, BY_END);
        return new ChainEnd(
                first.getNotAfter().toInstant(), first.getSubjectX500Principal().getName());
    }

    private static Optional<X509Certificate> issuerOf(X509Certificate issued, List<X509Certificate> candidates) {
        return candidates.stream().filter(each -> hasIssued(each, issued)).max(BY_END);
    }

    private static boolean hasIssued(X509Certificate issuer, X509Certificate issued) {
        if (!issuer.getSubjectX500Principal().equals(issued.getIssuerX500Principal())) {
            return false;
        }
        try {
            issued.verify(issuer.getPublicKey());
            return true;
        } catch (GeneralSecurityException _) {
            return false;
        }
    }
}
