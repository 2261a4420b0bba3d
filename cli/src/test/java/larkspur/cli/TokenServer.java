package larkspur.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.BasicAuthenticator;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;

/** An OAuth server on loopback, which gives one client a signed token for its secret. */
final class TokenServer implements AutoCloseable {
    static final String CLIENT = "feed";
    static final String AUDIENCE = "kafka";

    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

    TokenServer(String secret) throws IOException, JOSEException {
        RSAKey key = new RSAKeyGenerator(2048)
                .keyID("only")
                .algorithm(JWSAlgorithm.RS256)
                .generate();
        long now = Instant.now().getEpochSecond();
        SignedJWT token = new SignedJWT(
                new JWSHeader.Builder(JWSAlgorithm.RS256).keyID(key.getKeyID()).build(),
                new JWTClaimsSet.Builder()
                        .subject(CLIENT)
                        .issuer(url())
                        .audience(AUDIENCE)
                        .claim("iat", now)
                        .claim("exp", now + 86_400)
                        .build());
        token.sign(new RSASSASigner(key));
        Headers json = Headers.of("Content-Type", "application/json");
        server.createContext("/keys", HttpHandlers.of(200, json, new JWKSet(key).toString()));
        server.createContext("/token", HttpHandlers.of(200, json, "{\"access_token\": \"" + token.serialize() + "\"}"))
                .setAuthenticator(new BasicAuthenticator(AUDIENCE, UTF_8) {
                    @Override
                    public boolean checkCredentials(String user, String password) {
                        return user.equals(CLIENT) && password.equals(secret);
                    }
                });
        server.start();
    }

    String url() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
