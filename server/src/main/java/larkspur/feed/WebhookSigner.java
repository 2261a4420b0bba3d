package larkspur.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.standardwebhooks.Webhook;
import com.standardwebhooks.exceptions.EmptyWebhookSecretException;
import com.standardwebhooks.exceptions.WebhookSigningException;
import java.time.Instant;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Stream;
import larkspur.platform.Seal;

/** Signs by the Standard Webhooks specification, once with each secret, so that a receiver can move to a new one at any time. */
public final class WebhookSigner {
    private static final String PREFIX = "whsec_";
    private static final int SHORTEST_SECRET_BYTES = 24;
    private static final int LONGEST_SECRET_BYTES = 64;
    private static final int ID_BYTES = 16;

    private final List<Webhook> signers;

    /** @throws IllegalArgumentException unless these are secrets with commas between. Its message quotes none of them */
    public WebhookSigner(String secrets) {
        signers = Stream.of(secrets.split(",", -1)).map(WebhookSigner::signerOf).toList();
    }

    /** The headers that sign it. A batch that is sent again keeps its id. */
    Map<String, String> sign(byte[] body, Instant now) {
        String id = "msg_" + HexFormat.of().formatHex(Seal.sha256(body), 0, ID_BYTES);
        String payload = new String(body, UTF_8);
        StringJoiner signatures = new StringJoiner(" ");
        try {
            for (Webhook signer : signers) {
                signatures.add(signer.sign(id, now.getEpochSecond(), payload));
            }
        } catch (WebhookSigningException e) {
            throw new IllegalStateException(e);
        }
        return Map.of(
                "webhook-id",
                id,
                "webhook-timestamp",
                Long.toString(now.getEpochSecond()),
                "webhook-signature",
                signatures.toString());
    }

    private static Webhook signerOf(String secret) {
        try {
            byte[] key = secret.startsWith(PREFIX)
                    ? Base64.getDecoder().decode(secret.substring(PREFIX.length()))
                    : new byte[0];
            if (key.length < SHORTEST_SECRET_BYTES || key.length > LONGEST_SECRET_BYTES) {
                throw malformed();
            }
            return new Webhook(key);
        } catch (IllegalArgumentException | EmptyWebhookSecretException _) {
            throw malformed();
        }
    }

    private static IllegalArgumentException malformed() {
        return new IllegalArgumentException(
                "--feed-secret must be whsec_ and then %d to %d bytes in base 64; `echo whsec_$(openssl rand -base64 32)` makes one"
                        .formatted(SHORTEST_SECRET_BYTES, LONGEST_SECRET_BYTES));
    }
}
