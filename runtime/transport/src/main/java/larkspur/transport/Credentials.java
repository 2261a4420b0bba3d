package larkspur.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.net.ProtocolException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.Optional;
import java.util.function.IntSupplier;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import larkspur.platform.Releases;
import larkspur.transport.v1.Hello;
import larkspur.transport.v1.Proof;
import org.jspecify.annotations.Nullable;

/** Who a node is, and how it shows that it knows the cluster's secret without sending it. */
final class Credentials {
    private static final String ALGORITHM = "HmacSHA256";
    private static final int NONCE_BYTES = 16;

    private final SecureRandom random = new SecureRandom();
    private final Hello identity;
    private final Mac mac;
    private final @Nullable Terms terms;
    private @Nullable Terms cluster;
    private IntSupplier clusterVersion = () -> 0;

    Credentials(int self, Instant started, String fingerprint, @Nullable Terms terms, String secret) {
        this.terms = terms;
        identity = Hello.newBuilder()
                .setNode(self)
                .setIncarnation(random.nextLong())
                .setStartedMillis(started.toEpochMilli())
                .setFingerprint(fingerprint)
                .setRelease(Releases.CURRENT)
                .setTerms(terms == null ? "" : terms.text())
                .build();
        try {
            mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(secret.getBytes(UTF_8), ALGORITHM));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    void belongTo(Terms cluster) {
        this.cluster = cluster;
    }

    void knowClusterVersion(IntSupplier version) {
        clusterVersion = version;
    }

    Hello newHello() {
        byte[] nonce = new byte[NONCE_BYTES];
        random.nextBytes(nonce);
        return identity.toBuilder()
                .setCluster(cluster == null ? "" : cluster.text())
                .setClusterVersion(clusterVersion.getAsInt())
                .setNonce(ByteString.copyFrom(nonce))
                .build();
    }

    void checkCluster(Hello other) throws ProtocolException {
        Optional<String> mismatch = Releases.mismatch(
                identity.getRelease(), clusterVersion.getAsInt(), other.getRelease(), other.getClusterVersion());
        if (mismatch.isPresent()) {
            throw new VersionMismatch(mismatch.get());
        }
        if (!other.getFingerprint().equals(identity.getFingerprint())) {
            throw new ProtocolException("its cluster fingerprint is \"%s\", and this node's \"%s\""
                    .formatted(other.getFingerprint().replaceAll("\\p{C}", "?"), identity.getFingerprint()));
        }
        require(cluster, other.getCluster());
        require(terms, other.getTerms());
    }

    /** Stricter than {@link #checkCluster}, which admits a node that has yet to learn its cluster. */
    boolean isOfOwnCluster(Hello other) {
        return cluster == null || cluster.text().equals(other.getCluster());
    }

    private static void require(@Nullable Terms own, String other) throws ProtocolException {
        if (own != null && !other.isEmpty()) {
            Optional<String> objection = own.objectionTo(other);
            if (objection.isPresent()) {
                throw new ProtocolException(objection.get());
            }
        }
    }

    /** Covers both nonces, so it can't be replayed, and the prover's role, so it can't be reflected. */
    Proof prove(boolean proverDialled, byte[] proverHello, byte[] otherHello) {
        mac.update((byte) (proverDialled ? 1 : 0));
        mac.update((proverHello.length + ":").getBytes(UTF_8));
        mac.update(proverHello);
        return Proof.newBuilder()
                .setHmac(ByteString.copyFrom(mac.doFinal(otherHello)))
                .build();
    }

    void checkProof(Proof proof, boolean proverDialled, byte[] proverHello, byte[] otherHello)
            throws ProtocolException {
        if (!MessageDigest.isEqual(prove(proverDialled, proverHello, otherHello).toByteArray(), proof.toByteArray())) {
            throw new ProtocolException("it has another cluster secret");
        }
    }
}
