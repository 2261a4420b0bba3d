package larkspur.transport;

import io.netty.handler.ssl.NotSslRecordException;
import java.security.cert.CertPathBuilderException;
import java.security.cert.CertPathValidatorException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;

/** Says why TLS failed, of the other end: "its certificate has expired". */
public final class TlsTrouble {
    private static final String NOT_TLS = "it does not speak TLS";

    private TlsTrouble() {}

    /** Empty if the failure is not of TLS. */
    public static Optional<String> of(Throwable failure) {
        List<Throwable> chain =
                Stream.iterate(failure, Objects::nonNull, Throwable::getCause).toList();
        // The innermost cause is the most exact.
        return chain.stream().anyMatch(SSLException.class::isInstance)
                ? Optional.of(explain(chain.reversed()).replaceAll("\\p{C}", "?"))
                : Optional.empty();
    }

    /** Whether a certificate was refused for being outside its dates, by this machine's clock. */
    static boolean isOfDates(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .anyMatch(cause -> cause instanceof CertificateExpiredException
                        || cause instanceof CertificateNotYetValidException);
    }

    private static String explain(List<Throwable> causes) {
        for (Throwable cause : causes) {
            String text = String.valueOf(cause.getMessage());
            String known = switch (cause) {
                // Its message quotes what was sent, keys and all.
                case NotSslRecordException _ -> NOT_TLS;
                case CertificateExpiredException _ -> "its certificate has expired (" + text + ")";
                case CertificateNotYetValidException _ ->
                    "its certificate is not valid yet (" + text + "). Check the clocks";
                case CertPathBuilderException _ -> "its certificate is not signed by a CA that is trusted here";
                case CertPathValidatorException _ -> "its certificate is not one of a trusted CA (" + text + ")";
                case CertificateException _
                when text.startsWith("No ") && text.contains("name") ->
                    "its certificate is for another name (" + text + ")";
                case SSLException _ when text.contains("plaintext connection") -> NOT_TLS;
                case SSLException _
                when text.contains("Empty client certificate") -> "it showed no certificate of this cluster's CA";
                case SSLException _
                when text.matches(".*Received fatal alert: .*(certificate|unknown_ca).*") ->
                    "it does not accept this side's certificate, which may be another CA's or have expired";
                case SSLException _
                when text.contains("no_application_protocol") -> "it offers neither HTTP/2 nor HTTP/1.1";
                case Throwable _ -> "";
            };
            if (!known.isEmpty()) {
                return known;
            }
        }
        return "TLS failed (" + causes.getFirst().getMessage() + ")";
    }
}
