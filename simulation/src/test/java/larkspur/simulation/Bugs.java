package larkspur.simulation;

import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import larkspur.platform.Loop;
import larkspur.replication.Store;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpResponse;

/** Mistakes that such a pipeline is prone to, each planted by wrapping something that a node is given. */
enum Bugs implements Plant {
    /** The mark is kept in memory, so the next leader doesn't have it. */
    NO_INBOX_MARK {
        @Override
        public Store store(Store store, Loop loop) {
            Map<ByteString, ByteString> marks = new HashMap<>();
            return new SameStore(store) {
                @Override
                public ByteString get(ByteString key) {
                    return key.byteAt(0) == 'I' ? marks.get(key) : super.get(key);
                }

                @Override
                public void put(ByteString key, ByteString value) {
                    if (key.byteAt(0) == 'I') {
                        marks.put(key, value);
                    } else {
                        super.put(key, value);
                    }
                }
            };
        }
    },

    /** The provider is never asked to close a key in doubt, and the retry goes out under a new one. */
    NEW_KEY_ON_RETRY {
        @Override
        public HttpClient providerClient(HttpClient client, Loop loop) {
            HttpResponse nothing =
                    HttpResponse.of(200, "application/json", "{\"verdicts\":[]}".getBytes(StandardCharsets.UTF_8));
            return (request, timeout, callback) -> {
                if (request.path().equals("/v1/lookup")) {
                    loop.execute(() -> callback.accept(nothing));
                } else {
                    client.send(request, timeout, callback);
                }
            };
        }
    },

    /** A leader answers from its committed rows without asking whether it still leads. */
    STALE_READ {
        @Override
        public Store store(Store store, Loop loop) {
            return new SameStore(store) {
                @Override
                public void whenConfirmed(Runnable task) {
                    store.whenCommitted(task);
                }
            };
        }
    }
}
