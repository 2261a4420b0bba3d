package larkspur.node;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Instant;
import larkspur.transport.Identity;
import larkspur.transport.Trust;
import org.jspecify.annotations.Nullable;

/**
 * A node's certificate, whom it trusts, and its keys to the providers.
 *
 * @param identity null for a node that speaks plain text
 */
record Security(@Nullable Identity identity, Instant expiry, ProviderAccess providers) {
    Trust members() {
        return identity == null ? Trust.SYSTEM : identity.trust();
    }

    void report(MeterRegistry registry) {
        if (identity != null) {
            Gauge.builder("larkspur.certificate.expiry.timestamp", expiry::getEpochSecond)
                    .baseUnit("seconds")
                    .description("When this node's certificate expires")
                    .register(registry);
        }
    }
}
