package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.nimbusds.jose.JOSEException;
import io.cloudevents.CloudEvent;
import io.cloudevents.kafka.CloudEventDeserializer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import larkspur.feed.FeedSettings;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;

/** A real Kafka broker in a process of its own, which speaks TLS and asks for a password or an OAuth token. */
final class Broker implements AutoCloseable {
    static final String PASSWORD = "the-feeds-password";

    private static final String OAUTH = "org.apache.kafka.common.security.oauthbearer";
    private static final String STARTED = "Kafka Server started";

    private final Path dir;
    private final Path settings;
    private final Ports ports = Ports.claim();
    private final int port = ports.first();
    private final TokenServer tokens = new TokenServer(PASSWORD);
    private Process process;

    Broker(Path dir) throws JOSEException, IOException, InterruptedException {
        this.dir = Files.createDirectories(dir);
        Run.of(Run.command("certs", "--out=" + dir, "127.0.0.1"), "").succeeded();
        Files.writeString(
                dir.resolve("identity.pem"),
                Files.readString(dir.resolve("127.0.0.1/key.pem"))
                        + Files.readString(dir.resolve("127.0.0.1/cert.pem")));
        settings = Files.writeString(dir.resolve("server.properties"), """
                process.roles=broker,controller
                node.id=1
                controller.quorum.voters=1@127.0.0.1:%2$d
                controller.listener.names=CONTROLLER
                listeners=CLIENT://127.0.0.1:%1$d,CONTROLLER://127.0.0.1:%2$d
                listener.security.protocol.map=CLIENT:SASL_SSL,CONTROLLER:PLAINTEXT
                inter.broker.listener.name=CLIENT
                sasl.enabled.mechanisms=PLAIN,OAUTHBEARER
                listener.name.client.oauthbearer.sasl.jaas.config=%5$s.OAuthBearerLoginModule required;
                listener.name.client.oauthbearer.sasl.server.callback.handler.class=%5$s.OAuthBearerValidatorCallbackHandler
                sasl.oauthbearer.jwks.endpoint.url=%6$s/keys
                sasl.oauthbearer.expected.issuer=%6$s
                sasl.oauthbearer.expected.audience=%7$s
                sasl.mechanism.inter.broker.protocol=PLAIN
                listener.name.client.plain.sasl.jaas.config=%3$s
                broker.session.timeout.ms=3000
                broker.heartbeat.interval.ms=500
                log.dirs=%4$s/data
                ssl.keystore.type=PEM
                ssl.keystore.location=%4$s/identity.pem
                ssl.truststore.type=PEM
                ssl.truststore.location=%4$s/ca.pem
                """.formatted(
                        port,
                        port + 1,
                        login("username=\"feed\" password=\"%1$s\" user_feed=\"%1$s\"".formatted(PASSWORD)),
                        dir,
                        OAUTH,
                        tokens.url(),
                        TokenServer.AUDIENCE));
        Run.of(
                        java(
                                "kafka.tools.StorageTool",
                                "format",
                                "--cluster-id=" + Uuid.randomUuid(),
                                "--config=" + settings),
                        "")
                .succeeded();
    }

    String address() {
        return "127.0.0.1:" + port;
    }

    /** What a client needs besides the address. */
    Map<String, String> access() {
        return Map.of(
                "security.protocol", "SASL_SSL",
                "ssl.truststore.type", "PEM",
                "ssl.truststore.location", dir.resolve("ca.pem").toString(),
                "sasl.mechanism", "PLAIN",
                "sasl.jaas.config", login("username=\"feed\" password=\"" + PASSWORD + "\""));
    }

    /** The same with OAuth, as docs/feed.md gives it. */
    Map<String, String> accessByToken() {
        Map<String, String> access = new HashMap<>(access());
        access.putAll(Map.of(
                "sasl.mechanism",
                "OAUTHBEARER",
                "sasl.jaas.config",
                OAUTH + ".OAuthBearerLoginModule required;",
                "sasl.oauthbearer.token.endpoint.url",
                tokens.url() + "/token",
                "sasl.oauthbearer.client.credentials.client.id",
                TokenServer.CLIENT,
                "sasl.oauthbearer.client.credentials.client.secret",
                PASSWORD));
        return access;
    }

    /** Returns once it serves, and has the feed's topic. */
    void start() throws IOException, ExecutionException, InterruptedException {
        boolean isNew = process == null;
        Path log = dir.resolve("log");
        process = java("kafka.Kafka", settings.toString())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        await().atMost(Run.PATIENCE)
                .until(() -> !process.isAlive() || Files.readString(log).contains(STARTED));
        assertThat(log).content().contains(STARTED);
        if (isNew) {
            try (Admin admin = Admin.create(options())) {
                admin.createTopics(List.of(new NewTopic(FeedSettings.DEFAULT_TOPIC, 4, (short) 1)))
                        .all()
                        .get();
            }
        }
    }

    /** Sets {@code max.message.bytes} of a topic that exists. */
    void limit(String topic, int bytes) throws ExecutionException, InterruptedException {
        var change = new AlterConfigOp(new ConfigEntry("max.message.bytes", "" + bytes), AlterConfigOp.OpType.SET);
        var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        try (Admin admin = Admin.create(options())) {
            admin.incrementalAlterConfigs(Map.of(resource, List.of(change)))
                    .all()
                    .get();
            await().atMost(Run.PATIENCE)
                    .pollInSameThread()
                    .until(() -> admin.describeConfigs(List.of(resource))
                            .all()
                            .get()
                            .get(resource)
                            .get("max.message.bytes")
                            .value()
                            .equals("" + bytes));
        }
    }

    void grow(String topic, int partitions) throws ExecutionException, InterruptedException {
        try (Admin admin = Admin.create(options())) {
            admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(partitions)))
                    .all()
                    .get();
        }
    }

    /** SIGKILL. */
    void kill() {
        process.destroyForcibly().onExit().join();
    }

    /** All of a topic, as Kafka's own consumer and the CloudEvents SDK read it. */
    List<ConsumerRecord<String, CloudEvent>> read(String topic) {
        try (var consumer = new KafkaConsumer<>(options(), new StringDeserializer(), new CloudEventDeserializer())) {
            List<TopicPartition> partitions = consumer.partitionsFor(topic).stream()
                    .map(partition -> new TopicPartition(topic, partition.partition()))
                    .toList();
            consumer.assign(partitions);
            consumer.seekToBeginning(partitions);
            long count = consumer.endOffsets(partitions).values().stream().reduce(0L, Long::sum);
            List<ConsumerRecord<String, CloudEvent>> records = new ArrayList<>();
            await().atMost(Run.PATIENCE)
                    .pollInSameThread()
                    .pollInterval(Duration.ofMillis(1))
                    .until(() -> {
                        consumer.poll(Duration.ofSeconds(1)).forEach(records::add);
                        return records.size() >= count;
                    });
            return records;
        }
    }

    @Override
    public void close() {
        if (process != null) {
            kill();
        }
        tokens.close();
        ports.close();
    }

    private Map<String, Object> options() {
        Map<String, Object> options = new HashMap<>(access());
        options.put("bootstrap.servers", address());
        return options;
    }

    private static String login(String users) {
        return "org.apache.kafka.common.security.plain.PlainLoginModule required " + users + ";";
    }

    private ProcessBuilder java(String... arguments) {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-Dorg.apache.kafka.sasl.oauthbearer.allowed.urls=" + tokens.url() + "/keys",
                "-XX:TieredStopAtLevel=1",
                // The server's tests bring a quieter one, which would hide the line that says it has started.
                "-Dlogback.configurationFile=logback.xml",
                "-cp",
                System.getProperty("java.class.path")));
        command.addAll(List.of(arguments));
        return new ProcessBuilder(command);
    }
}
