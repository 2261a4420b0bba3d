package larkspur.feed;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.memory.SimpleMemoryPool;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.NetworkSend;
import org.apache.kafka.common.network.Selectable;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Timer;
import org.apache.kafka.common.utils.internals.LogContext;

/** Asks an address for its versions, which a broker tells before any login, and judges only the length of the answer. */
final class BrokerProbe {
    /** Far more than a producer of one topic is ever told. Read as a length, a TLS alert is 336 MiB, and "HTTP" 1,157 MiB. */
    static final int MOST_ANSWER_BYTES = 16 << 20;

    /** Short enough that a new producer can pass over a silent address within its {@code max.block.ms}. */
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private static final String ID = "probe";
    private static final short VERSION = 0;

    private final ProducerConfig withoutLogin;

    BrokerProbe(Map<String, Object> settings) {
        Map<String, Object> own = new HashMap<>(settings);
        boolean tls = new ProducerConfig(settings)
                .getString(CommonClientConfigs.SECURITY_PROTOCOL_CONFIG)
                .matches("(?i).*SSL");
        own.put(CommonClientConfigs.SECURITY_PROTOCOL_CONFIG, tls ? "SSL" : "PLAINTEXT");
        withoutLogin = new ProducerConfig(own);
    }

    /** Blocks. An address that only hangs up is harmless, and the producer's own connection will say why. */
    Optional<String> objection(InetSocketAddress address) throws IOException {
        String name = nameOf(address);
        LogContext log = new LogContext();
        BoundedPool pool = new BoundedPool();
        try (Metrics metrics = new Metrics();
                Selector selector = new Selector(
                        NetworkReceive.UNLIMITED,
                        Selector.NO_IDLE_TIMEOUT_MS,
                        metrics,
                        Time.SYSTEM,
                        ID,
                        Map.of(),
                        /* metricsPerConnection= */ false,
                        /* recordTimePerConnection= */ false,
                        ClientUtils.createChannelBuilder(withoutLogin, Time.SYSTEM, log),
                        pool,
                        log)) {
            selector.connect(ID, address, Selectable.USE_DEFAULT_BUFFER_SIZE, Selectable.USE_DEFAULT_BUFFER_SIZE);
            boolean asked = false;
            for (Timer timer = Time.SYSTEM.timer(PATIENCE); timer.notExpired(); timer.update()) {
                selector.poll(timer.remainingMs());
                if (!asked && selector.isChannelReady(ID)) {
                    asked = true;
                    selector.send(new NetworkSend(
                            ID,
                            new ApiVersionsRequest.Builder()
                                    .build(VERSION)
                                    .toSend(new RequestHeader(ApiKeys.API_VERSIONS, VERSION, "larkspur", 0))));
                }
                if (pool.overrun) {
                    return Optional.of(name + " does not answer as a Kafka broker. It may speak HTTP, or need TLS");
                }
                if (!selector.completedReceives().isEmpty()
                        || !selector.disconnected().isEmpty()) {
                    return Optional.empty();
                }
            }
        }
        return Optional.of(name + " did not answer in " + PATIENCE.toSeconds() + " s");
    }

    static String nameOf(InetSocketAddress address) {
        return address.getHostString() + ":" + address.getPort();
    }

    private static final class BoundedPool extends SimpleMemoryPool {
        boolean overrun;

        BoundedPool() {
            super(2L * MOST_ANSWER_BYTES, MOST_ANSWER_BYTES, /* strict= */ true, null);
        }

        @Override
        public ByteBuffer tryAllocate(int bytes) {
            overrun |= bytes > MOST_ANSWER_BYTES;
            return super.tryAllocate(bytes);
        }
    }
}
