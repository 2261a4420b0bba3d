package larkspur.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.util.List;
import larkspur.engine.v1.StoredFence;
import larkspur.platform.Loop;
import larkspur.replication.Store;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpResponse;
import org.jspecify.annotations.Nullable;

/**
 * Lets an old copy serve while the providers are down, as one does that no witness can expose: each start finds both recorded as absent,
 * and hears that no setting has changed.
 */
final class AbsentWitnesses implements Plant {
    private static final HttpResponse NO_MARKS =
            HttpResponse.of(200, "application/json", "{\"fences\":[]}".getBytes(UTF_8));

    @Override
    public HttpClient providerClient(HttpClient client, Loop loop) {
        return (request, timeout, then) -> {
            if (request.path().equals("/v1/fences") && request.query().contains("settings")) {
                loop.execute(() -> then.accept(NO_MARKS));
            } else {
                client.send(request, timeout, then);
            }
        };
    }

    @Override
    public Store store(Store store, Loop loop) {
        return new SameStore(store) {
            @Override
            public @Nullable ByteString get(ByteString key) {
                StoredFence fence = key.equals(Closures.FENCE) ? Closures.fenceIn(store) : null;
                return fence == null
                        ? super.get(key)
                        : fence.toBuilder()
                                .clearAbsentWitnesses()
                                .addAllAbsentWitnesses(List.of("payment-r0", "warehouse-r0"))
                                .build()
                                .toByteString();
            }
        };
    }
}
