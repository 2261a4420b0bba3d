package larkspur.feed;

import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.security.JaasContext;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginCallbackHandler;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Joins an operator's settings of the Kafka producer with the feed's own. */
public final class ProducerSettings {
    private static final Map<String, Object> DEFAULTS = Map.ofEntries(
            Map.entry(ProducerConfig.CLIENT_ID_CONFIG, "larkspur"),
            Map.entry(ProducerConfig.BATCH_SIZE_CONFIG, 64 << 10),
            Map.entry(ProducerConfig.LINGER_MS_CONFIG, 10),
            // The feed tries again for ever, so this only decides how soon it can say what is wrong.
            Map.entry(ProducerConfig.MAX_BLOCK_MS_CONFIG, 5000),
            // So that every node soon hears of a topic that was created again.
            Map.entry(ProducerConfig.METADATA_MAX_AGE_CONFIG, 5000),
            // Metadata is asked for only between tries to reach a silent broker, and each failed try puts that off too.
            // With Kafka's
            // equal pauses it was a matter of chance whether the producer heard of the new leader.
            Map.entry(ProducerConfig.RETRY_BACKOFF_MAX_MS_CONFIG, 250),
            Map.entry(ProducerConfig.RECONNECT_BACKOFF_MS_CONFIG, 500),
            // Kafka's own default is to wait for a token for ever, and a producer that waits for one can't be closed.
            Map.entry(SaslConfigs.SASL_LOGIN_CONNECT_TIMEOUT_MS, 10_000),
            Map.entry(SaslConfigs.SASL_LOGIN_READ_TIMEOUT_MS, 10_000),
            // Or a broker could ask for this node's metrics.
            Map.entry(ProducerConfig.ENABLE_METRICS_PUSH_CONFIG, false),
            Map.entry(ProducerConfig.METRIC_REPORTER_CLASSES_CONFIG, ""));

    private static final Map<String, Object> FIXED = Map.of(
            ProducerConfig.ACKS_CONFIG,
            "all",
            ProducerConfig.KEY_SERIALIZER_CLASS_CONFIG,
            StringSerializer.class.getName(),
            ProducerConfig.VALUE_SERIALIZER_CLASS_CONFIG,
            ByteArraySerializer.class.getName(),
            ProducerConfig.PARTITIONER_IGNORE_KEYS_CONFIG,
            "false");

    private static final Set<String> FORBIDDEN =
            Set.of(ProducerConfig.PARTITIONER_CLASS_CONFIG, ProducerConfig.TRANSACTIONAL_ID_CONFIG);

    private static final String ALLOWED_URLS = "org.apache.kafka.sasl.oauthbearer.allowed.urls";
    private static final boolean URLS_WERE_LISTED = System.getProperty(ALLOWED_URLS) != null;

    private ProducerSettings() {}

    /** Refuses, by its name, a setting that is unknown, can't be read or would break the feed's promises. */
    public static Map<String, Object> of(FeedSettings feed) {
        Properties given = parse(feed.properties());
        Map<String, Object> settings = new HashMap<>(DEFAULTS);
        for (String name : given.stringPropertyNames()) {
            String value = given.getProperty(name).strip();
            // The producer would only log a mistyped name, and then perhaps speak in plain text.
            if (!ProducerConfig.configNames().contains(name)
                    && !name.startsWith(AbstractConfig.CONFIG_PROVIDERS_CONFIG)) {
                // What follows a line that lacks its backslash is read as a name, and may be part of a password or a
                // key.
                throw new IllegalArgumentException(
                        name.matches("[a-z]+(\\.[a-z0-9]+)+")
                                ? "'" + name + "' is not a setting of Kafka's producer"
                                : "a line names no setting of Kafka's producer. A value goes on to the next line only after a backslash");
            }
            if (FORBIDDEN.contains(name) || !FIXED.getOrDefault(name, value).equals(value)) {
                throw new IllegalArgumentException("'" + name + "' can't be changed: the feed's promises rest on it");
            }
            if (name.equals(ProducerConfig.BOOTSTRAP_SERVERS_CONFIG)) {
                throw new IllegalArgumentException("'" + name + "' comes from --feed; leave it out");
            }
            settings.put(name, value);
        }
        settings.putAll(FIXED);
        settings.put(ProducerConfig.BOOTSTRAP_SERVERS_CONFIG, feed.brokers());
        prepareOAuth(settings);
        try {
            requireReadableLogin(new ProducerConfig(settings));
        } catch (KafkaException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
        return Map.copyOf(settings);
    }

    public static boolean hasConfigProviders(String properties) {
        return parse(properties).containsKey(AbstractConfig.CONFIG_PROVIDERS_CONFIG);
    }

    private static Properties parse(String text) {
        Properties properties = new Properties();
        try {
            properties.load(new StringReader(text));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return properties;
    }

    /**
     * Kafka uses a token endpoint only if a system property lists it too, since a {@code file:} URL would send any file to the broker. So
     * this lists web addresses only, and leaves alone a list that the JVM was started with.
     */
    private static void prepareOAuth(Map<String, Object> settings) {
        if (settings.get(SaslConfigs.SASL_OAUTHBEARER_TOKEN_ENDPOINT_URL) instanceof String url) {
            settings.putIfAbsent(
                    SaslConfigs.SASL_LOGIN_CALLBACK_HANDLER_CLASS, OAuthBearerLoginCallbackHandler.class.getName());
            if (!URLS_WERE_LISTED && url.matches("https?://[^,]+")) {
                System.getProperties()
                        .merge(
                                ALLOWED_URLS,
                                url,
                                (listed, _) -> List.of(listed.toString().split(",", -1))
                                                .contains(url)
                                        ? listed
                                        : listed + "," + url);
            }
        }
    }

    /** Kafka's own complaint quotes the word at which it stopped, which may be part of the password. */
    private static void requireReadableLogin(ProducerConfig config) {
        if (config.getPassword(SaslConfigs.SASL_JAAS_CONFIG) == null) {
            return;
        }
        try {
            var _ = JaasContext.loadClientContext(config.values());
        } catch (IllegalArgumentException | KafkaException _) {
            throw new IllegalArgumentException(
                    "'sasl.jaas.config' must be like: MODULE required username=\"NAME\" password=\"PASSWORD\";"
                            + " A quote inside a value needs two backslashes before it");
        }
    }
}
