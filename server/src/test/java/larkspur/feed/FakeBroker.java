package larkspur.feed;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.apache.kafka.common.utils.Utils;

/** As much of a broker as a producer needs, for a topic with one partition. It acknowledges every record and keeps none. */
final class FakeBroker implements AutoCloseable {
    static final String CLUSTER = "kafka";
    static final String TOPIC = "orders";

    private static final Uuid TOPIC_ID = new Uuid(7, 7);

    /** What each request for metadata has allowed. */
    final List<Boolean> mayCreateTopics = new CopyOnWriteArrayList<>();

    /** Runs before each acknowledgement, on its connection's thread. */
    volatile Runnable onRecords = () -> {};

    private final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    /** A broker's id is its port. */
    private volatile int leader = port();

    private volatile int follower = port();

    FakeBroker() throws IOException {
        Thread.startVirtualThread(this::acceptAll);
    }

    int port() {
        return server.getLocalPort();
    }

    void nameAsFollower(int port) {
        follower = port;
    }

    void nameAsLeader(int port) {
        leader = port;
    }

    @Override
    public void close() throws IOException {
        server.close();
    }

    private void acceptAll() {
        try {
            while (true) {
                Socket caller = server.accept();
                Thread.startVirtualThread(() -> serve(caller));
            }
        } catch (IOException _) {
            // The test is over.
        }
    }

    private void serve(Socket caller) {
        try (caller) {
            var in = new DataInputStream(caller.getInputStream());
            var out = new DataOutputStream(caller.getOutputStream());
            while (!server.isClosed()) {
                ByteBuffer request = ByteBuffer.wrap(in.readNBytes(in.readInt()));
                RequestHeader asked = RequestHeader.parse(request);
                if (asked.apiKey() == ApiKeys.METADATA) {
                    mayCreateTopics.add(new MetadataRequestData(new ByteBufferAccessor(request), asked.apiVersion())
                            .allowAutoTopicCreation());
                } else if (asked.apiKey() == ApiKeys.PRODUCE) {
                    onRecords.run();
                }
                ResponseHeader header = asked.toResponseHeader();
                ByteBuffer answer = RequestUtils.serialize(
                        header.data(), header.headerVersion(), answerTo(asked.apiKey()), asked.apiVersion());
                out.writeInt(answer.remaining());
                out.write(Utils.toArray(answer));
            }
        } catch (IOException _) {
            // The caller has hung up.
        }
    }

    private ApiMessage answerTo(ApiKeys request) {
        return switch (request) {
            case API_VERSIONS -> versions();
            case METADATA -> metadata(leader);
            case INIT_PRODUCER_ID -> new InitProducerIdResponseData().setProducerId(1);
            case PRODUCE -> acknowledgement();
            default -> throw new AssertionError(request);
        };
    }

    private static ApiMessage versions() {
        var versions = new ApiVersionsResponseData();
        for (ApiKeys key : List.of(ApiKeys.API_VERSIONS, ApiKeys.METADATA, ApiKeys.INIT_PRODUCER_ID, ApiKeys.PRODUCE)) {
            versions.apiKeys().add(ApiVersionsResponse.toApiVersion(key));
        }
        return versions;
    }

    private ApiMessage metadata(int leading) {
        var metadata = new MetadataResponseData().setClusterId(CLUSTER);
        for (int port : List.of(port(), leading, follower)) {
            if (metadata.brokers().find(port) == null) {
                metadata.brokers()
                        .add(new MetadataResponseData.MetadataResponseBroker()
                                .setNodeId(port)
                                .setHost("127.0.0.1")
                                .setPort(port));
            }
        }
        metadata.topics()
                .add(new MetadataResponseData.MetadataResponseTopic()
                        .setName(TOPIC)
                        .setTopicId(TOPIC_ID)
                        .setPartitions(
                                List.of(new MetadataResponseData.MetadataResponsePartition().setLeaderId(leading))));
        return metadata;
    }

    private static ApiMessage acknowledgement() {
        var answer = new ProduceResponseData();
        answer.responses()
                .add(new ProduceResponseData.TopicProduceResponse()
                        .setTopicId(TOPIC_ID)
                        .setPartitionResponses(List.of(new ProduceResponseData.PartitionProduceResponse())));
        return answer;
    }
}
