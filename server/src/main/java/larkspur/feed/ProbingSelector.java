package larkspur.feed;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.ChannelState;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Opens a producer's connection only once its address has passed a {@link BrokerProbe}. The probe is needed although answers are bounded here, because
 * SASL's exchange reads past that bound.
 *
 * <p>To the producer a probe is part of connecting, and must not block it. Its pause before the next try would be over when a silent address's
 * probe is, and each failed try puts off its request for metadata, so it would never hear that a lost broker leads no longer.
 */
final class ProbingSelector extends Selector {
    private record Opening(
            InetSocketAddress address,
            int sendBytes,
            int receiveBytes,
            CompletableFuture<Optional<String>> objection) {}

    private final BrokerProbe probe;
    private final Consumer<String> onRefusal;
    /** By connection. Only the producer's thread uses it. */
    private final Map<String, Opening> openings = new HashMap<>();

    ProbingSelector(ProducerConfig config, BrokerProbe probe, Consumer<String> onRefusal, LogContext log) {
        super(
                BrokerProbe.MOST_ANSWER_BYTES,
                config.getLong(ProducerConfig.CONNECTIONS_MAX_IDLE_MS_CONFIG),
                new Metrics(),
                Time.SYSTEM,
                "producer",
                Map.of(),
                /* metricsPerConnection= */ false,
                ClientUtils.createChannelBuilder(config, Time.SYSTEM, log),
                log);
        this.probe = probe;
        this.onRefusal = onRefusal;
    }

    @Override
    public void connect(String id, InetSocketAddress address, int sendBytes, int receiveBytes) {
        var objection = new CompletableFuture<Optional<String>>();
        openings.put(id, new Opening(address, sendBytes, receiveBytes, objection));
        Thread.ofPlatform().name("feed-probe").daemon().start(() -> {
            try {
                objection.complete(probe.objection(address));
            } catch (IOException | RuntimeException | LinkageError e) {
                objection.complete(Optional.of(cannotConnect(address, e)));
            }
            wakeup();
        });
    }

    @Override
    public void poll(long timeoutMillis) throws IOException {
        // First, since it clears the list of lost connections.
        super.poll(timeoutMillis);
        Map.copyOf(openings).forEach((id, opening) -> {
            if (opening.objection().isDone()) {
                openings.remove(id);
                opening.objection().join().or(() -> open(id, opening)).ifPresent(why -> {
                    onRefusal.accept(why);
                    disconnected().put(id, ChannelState.NOT_CONNECTED);
                });
            }
        });
    }

    @Override
    public void close(String id) {
        openings.remove(id);
        super.close(id);
    }

    /** Returns why it could not. */
    private Optional<String> open(String id, Opening opening) {
        try {
            super.connect(id, opening.address(), opening.sendBytes(), opening.receiveBytes());
            return Optional.empty();
        } catch (IOException e) {
            return Optional.of(cannotConnect(opening.address(), e));
        }
    }

    private static String cannotConnect(InetSocketAddress address, Throwable failure) {
        return BrokerProbe.nameOf(address) + " can't be reached: " + failure;
    }
}
