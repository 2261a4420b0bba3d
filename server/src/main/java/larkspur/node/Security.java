package larkspur.node;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import larkspur.health.HealthMonitor;
import larkspur.transport.ChainEnd;
import larkspur.transport.Identity;
import larkspur.transport.PresentedChains;
import larkspur.transport.Trust;
import org.jspecify.annotations.Nullable;

/**
 * A node's certificate, whom it trusts, and its keys to the providers.
 *
 * @param identity null for a node that speaks plain text
 * @param expiry of the identity's chain
 */
record Security(@Nullable Identity identity, Optional<ChainEnd> expiry, ProviderAccess providers) {
    /** How soon the renewal of a provider's certificate that is about to expire shows, if no connection is opened meanwhile. */
    private static final Duration RENEWAL_SHOWS_WITHIN = Duration.ofMinutes(1);

    Trust members() {
        return identity == null ? Trust.SYSTEM : identity.trust();
    }

    void report(MeterRegistry registry, HealthMonitor health) {
        PresentedChains presented = providers.trust().presented();
        health.add(new CertificateCheck(InstantSource.system(), expiry, presented::ends));
        expiry.ifPresent(end -> Gauge.builder("larkspur.certificate.expiry.timestamp", end.at()::getEpochSecond)
                .baseUnit("seconds")
                .description("When the first certificate of this node's chain expires, its CA included")
                .register(registry));
        Gauge.builder("larkspur.provider.certificate.expiry.timestamp", () -> firstEndOf(presented))
                .baseUnit("seconds")
                .description("The same for the chains that providers have presented to this node, or +Inf if none has")
                .register(registry);
        Runnable refresh = () -> {
            if (firstEndOf(presented)
                    < Instant.now().plus(CertificateCheck.NOTICE).getEpochSecond()) {
                presented.refresh();
            }
        };
        long period = RENEWAL_SHOWS_WITHIN.toSeconds();
        var _ = Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().name("certificates").daemon().factory())
                .scheduleWithFixedDelay(refresh, period, period, TimeUnit.SECONDS);
    }

    private static double firstEndOf(PresentedChains presented) {
        return presented.ends().values().stream()
                .mapToDouble(end -> (double) end.at().getEpochSecond())
                .min()
                .orElse(Double.POSITIVE_INFINITY);
    }
}
