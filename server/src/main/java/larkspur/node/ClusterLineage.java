package larkspur.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import larkspur.directory.ClusterId;
import larkspur.engine.fence.Lineage;

/**
 * The lineage is the cluster's id, which is random and is in every backup. Releases before 0.3.0 drew no id, and each upgrade of one
 * of their backups draws another. Such a cluster takes a keyed digest of its secret, so that the providers know all its copies as one.
 */
record ClusterLineage(Supplier<String> clusterId, IntSupplier restoreCount, BooleanSupplier detached, String secret)
        implements Lineage {
    private static final String DIGEST = "HmacSHA256";

    @Override
    public String id() {
        String id = clusterId.get();
        return id.startsWith(ClusterId.UPGRADED) ? digestOfSecret() : id;
    }

    @Override
    public int restores() {
        return restoreCount.getAsInt();
    }

    @Override
    public boolean isRehearsal() {
        return detached.getAsBoolean();
    }

    /** Leaves the secret out. */
    @Override
    public String toString() {
        return id();
    }

    private String digestOfSecret() {
        try {
            Mac mac = Mac.getInstance(DIGEST);
            mac.init(new SecretKeySpec(secret.getBytes(UTF_8), DIGEST));
            return HexFormat.of().formatHex(mac.doFinal("larkspur lineage".getBytes(UTF_8)), 0, Long.BYTES);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
