package larkspur.shop;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSSigner;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives a visitor what the shopper's page needs: a token, and a node to show it to. */
final class Passes {
    private static final Duration LIFE = Duration.ofMinutes(10);

    private final Calls calls;
    private final List<URI> nodes;
    private final JWSSigner signer;

    /** The node is null while none answers. */
    record Pass(@Nullable URI node, String guest, String token) {}

    Passes(Calls calls, List<URI> nodes, String tokenKey) throws JOSEException {
        this.calls = calls;
        this.nodes = nodes;
        this.signer = new MACSigner(tokenKey);
    }

    Pass issue(String customer) throws InterruptedException {
        var claims = new JWTClaimsSet.Builder()
                .subject(customer)
                .audience("larkspur")
                .expirationTime(Date.from(Instant.now().plus(LIFE)))
                .build();
        var token = new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), claims);
        try {
            token.sign(signer);
        } catch (JOSEException e) {
            throw new IllegalStateException(e);
        }
        return new Pass(firstThatAnswers(), customer, token.serialize());
    }

    /** Stands in for the load balancer that a real shop would name. */
    private @Nullable URI firstThatAnswers() throws InterruptedException {
        for (URI node : nodes) {
            try {
                calls.get(node.resolve("/healthz"));
                return node;
            } catch (IOException _) {
                // The next one serves the same page.
            }
        }
        return null;
    }
}
