package larkspur.feed;

import java.lang.reflect.Constructor;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.KafkaClient;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.internals.ProducerInterceptors;
import org.apache.kafka.clients.producer.internals.ProducerMetadata;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.serialization.Serializer;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * A producer that connects only to what a {@link BrokerProbe} takes for a broker. Kafka's own allocates whatever the first four
 * bytes of an answer say, which for "HTTP" is most of a node's heap, and no setting limits that (KAFKA-4090). Only a constructor that is
 * not public takes another network client.
 */
record CheckedProducer(Producer<String, byte[]> kafka, ProducerMetadata metadata) {
    /** The id of the cluster that it last heard from. A broker need not have one. */
    String cluster() {
        return Objects.requireNonNullElse(metadata.fetch().clusterResource().clusterId(), "without an id");
    }

    /** Before Kafka 2.8 every topic's id is zero. */
    Destination destination(String topic) {
        return new Destination(topic, metadata.fetch().topicId(topic).toString(), cluster());
    }

    /** {@code onRefusal} is told, on the producer's thread, why an address was not connected to. */
    static CheckedProducer open(Map<String, Object> settings, Consumer<String> onRefusal) {
        ProducerConfig config = new ProducerConfig(settings);
        LogContext log = new LogContext();
        List<String> brokers = config.getList(ProducerConfig.BOOTSTRAP_SERVERS_CONFIG);
        ProducerMetadata metadata =
                new ProducerMetadata(
                        config.getLong(ProducerConfig.RETRY_BACKOFF_MS_CONFIG),
                        config.getLong(ProducerConfig.RETRY_BACKOFF_MAX_MS_CONFIG),
                        config.getLong(ProducerConfig.METADATA_MAX_AGE_CONFIG),
                        config.getLong(ProducerConfig.METADATA_MAX_IDLE_CONFIG),
                        log,
                        new ClusterResourceListeners()) {
                    @Override
                    public synchronized MetadataRequest.Builder newMetadataRequestBuilder() {
                        return withoutCreation(super.newMetadataRequestBuilder());
                    }

                    @Override
                    public synchronized MetadataRequest.Builder newMetadataRequestBuilderForNewTopics() {
                        return withoutCreation(super.newMetadataRequestBuilderForNewTopics());
                    }
                };
        ClientUtils.maybeBootstrapMetadataSynchronously(config, brokers, metadata);
        ApiVersions versions = new ApiVersions();
        Selector selector = new ProbingSelector(config, new BrokerProbe(settings), onRefusal, log);
        try {
            KafkaClient client =
                    new NetworkClient(
                            selector,
                            metadata,
                            config.getString(ProducerConfig.CLIENT_ID_CONFIG),
                            config.getInt(ProducerConfig.MAX_IN_FLIGHT_REQUESTS_PER_CONNECTION),
                            config.getLong(ProducerConfig.RECONNECT_BACKOFF_MS_CONFIG),
                            config.getLong(ProducerConfig.RECONNECT_BACKOFF_MAX_MS_CONFIG),
                            config.getInt(ProducerConfig.SEND_BUFFER_CONFIG),
                            config.getInt(ProducerConfig.RECEIVE_BUFFER_CONFIG),
                            config.getInt(ProducerConfig.REQUEST_TIMEOUT_MS_CONFIG),
                            config.getLong(ProducerConfig.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG),
                            config.getLong(ProducerConfig.SOCKET_CONNECTION_SETUP_TIMEOUT_MAX_MS_CONFIG),
                            Time.SYSTEM,
                            /* discoverBrokerVersions= */ true,
                            versions,
                            log,
                            config.getLong("metadata.recovery.rebootstrap.trigger.ms"),
                            MetadataRecoveryStrategy.forName(config.getString("metadata.recovery.strategy")),
                            ClientUtils.bootstrapConfiguration(config, brokers),
                            config.getBoolean("metadata.cluster.check.enable")) {
                        @Override
                        public List<ClientResponse> poll(long timeoutMillis, long now) {
                            Cluster before = metadata.fetch();
                            List<ClientResponse> responses = super.poll(timeoutMillis, now);
                            leaveFormerLeaders(this, before, metadata.fetch());
                            return responses;
                        }
                    };
            return new CheckedProducer(producerWith(config, metadata, client, versions), metadata);
        } catch (ReflectiveOperationException | RuntimeException e) {
            selector.close();
            throw new KafkaException("Failed to construct kafka producer", e);
        }
    }

    /** A leader that was replaced may be cut off, and only its time-out would end a request to it. The producer sends that again. */
    private static void leaveFormerLeaders(KafkaClient client, Cluster before, Cluster after) {
        if (before.equals(after)) {
            return;
        }
        for (String topic : before.topics()) {
            for (PartitionInfo partition : before.partitionsForTopic(topic)) {
                Node former = partition.leader();
                Node heir = after.leaderFor(new TopicPartition(topic, partition.partition()));
                if (former != null
                        && heir != null
                        && former.id() != heir.id()
                        && client.hasInFlightRequests(former.idString())) {
                    client.disconnect(former.idString());
                }
            }
        }
    }

    /** A producer asks brokers to create any topic that it names. A mistyped one would take the events, with a single replica. */
    private static MetadataRequest.Builder withoutCreation(MetadataRequest.Builder request) {
        return new MetadataRequest.Builder(request.topics(), /* allowAutoTopicCreation= */ false);
    }

    @SuppressWarnings({"unchecked", "rawtypes"}) // The settings name the serializers of these two types.
    private static Producer<String, byte[]> producerWith(
            ProducerConfig config, ProducerMetadata metadata, KafkaClient client, ApiVersions versions)
            throws ReflectiveOperationException {
        Constructor<KafkaProducer> constructor = KafkaProducer.class.getDeclaredConstructor(
                ProducerConfig.class,
                Serializer.class,
                Serializer.class,
                ProducerMetadata.class,
                KafkaClient.class,
                ProducerInterceptors.class,
                ApiVersions.class,
                Time.class);
        constructor.setAccessible(true);
        return constructor.newInstance(config, null, null, metadata, client, null, versions, Time.SYSTEM);
    }
}
