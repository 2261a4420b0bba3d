package larkspur.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import larkspur.engine.transactions.TableByte;
import larkspur.engine.v1.StoreHeader;
import larkspur.platform.Loop;
import larkspur.replication.Store;
import larkspur.spi.Bytes;
import larkspur.spi.Position;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;

/** Each removes one rule of recovery, by wrapping a node's store or its connections to the providers. */
enum RecoveryBugs implements Plant {
    /** A group goes on under its old fence, as it does when its memory is resumed from a snapshot. */
    NO_FENCE_AFTER_A_COLD_START("P3 ") {
        @Override
        public Store store(Store store, Loop loop) {
            return new SameStore(store) {
                @Override
                public boolean isColdStart() {
                    return false;
                }
            };
        }
    },

    FENCE_THAT_IGNORES_LATER_CALLS("P2 ") {
        @Override
        public HttpClient providerClient(HttpClient client, Loop loop) {
            HttpClient forgetful = changingAnswers(client, "\"(highest|previous)\":\"[^\"]*\"", "\"$1\":null");
            return changingRequests(forgetful, "\"up_to\":\"[^\"]*\"", "\"up_to\":\"" + Position.HIGHEST.text() + "\"");
        }
    },

    FENCE_THAT_ALLOWS_NO_CALLS("closed, though nothing had been rolled back", Fault.POWER_LOSS_EVERYWHERE) {
        @Override
        public HttpClient providerClient(HttpClient client, Loop loop) {
            return changingRequests(
                    client, "\"up_to\":\"(?!" + Position.HIGHEST.text() + ")[^\"]*\"", "\"up_to\":\"\"");
        }
    },

    ONLY_THE_FIRST_PAGE_OF_CALLS("P2 ") {
        @Override
        public boolean hidesCalls() {
            return true;
        }

        @Override
        public HttpClient providerClient(HttpClient client, Loop loop) {
            return changingAnswers(client, "\"next_cursor\":\"[^\"]*\"", "\"next_cursor\":null");
        }
    },

    NO_DIGEST_OF_THE_KEY("P3 ") {
        @Override
        public boolean hidesCalls() {
            return true;
        }

        @Override
        public HttpClient providerClient(HttpClient client, Loop loop) {
            return changingAnswers(client, "\"client_key_digest\":", "\"ignored\":");
        }
    },

    /** A decision is answered although no provider has heard of it. */
    NO_NOTE("a final status changed") {
        @Override
        public HttpClient providerClient(HttpClient client, Loop loop) {
            HttpResponse noted = HttpResponse.of(200, "application/json", "{\"result\":\"nothing\"}".getBytes(UTF_8));
            return (request, timeout, callback) -> {
                if (new String(request.body(), UTF_8).contains("\"reason\":")) {
                    loop.execute(() -> callback.accept(noted));
                } else {
                    client.send(request, timeout, callback);
                }
            };
        }
    },

    /** The mark is kept in memory, so the next leader doesn't have it, and takes its group for one that was rolled back. */
    NO_INBOX_MARK("closed, though nothing had been rolled back", Fault.KILL) {
        @Override
        public Store store(Store store, Loop loop) {
            return new SameStore(store) {
                @Override
                public void put(ByteString key, ByteString value) {
                    super.put(
                            key,
                            key.byteAt(0) != 0 && TableByte.table(key.byteAt(0)) == 'H'
                                    ? Bytes.decode(StoreHeader.parser(), value).toBuilder()
                                            .clearInboxMarks()
                                            .build()
                                            .toByteString()
                                    : value);
                }
            };
        }
    },

    LOOK_UP_THAT_CLOSES_NO_KEY("was looked up with no call in doubt") {
        @Override
        public HttpClient providerClient(HttpClient client, Loop loop) {
            return changingRequests(client, ",\"close\":\"[^\"]*\"", "");
        }
    };

    /** A part of the failure that the bug causes. */
    final String caughtAs;

    final Fault exposedBy;

    RecoveryBugs(String caughtAs) {
        this(caughtAs, Fault.PROVIDER_OUTAGE);
    }

    RecoveryBugs(String caughtAs, Fault exposedBy) {
        this.exposedBy = exposedBy;
        this.caughtAs = caughtAs;
    }

    static HttpClient changingRequests(HttpClient client, String pattern, String replacement) {
        return (request, timeout, callback) -> client.send(
                HttpRequest.of(
                        request.method(),
                        request.target(),
                        request.headers(),
                        new String(request.body(), UTF_8)
                                .replaceAll(pattern, replacement)
                                .getBytes(UTF_8)),
                timeout,
                callback);
    }

    static HttpClient changingAnswers(HttpClient client, String pattern, String replacement) {
        return (request, timeout, callback) -> client.send(
                request,
                timeout,
                result -> callback.accept(
                        result instanceof HttpResponse answer
                                ? new HttpResponse(
                                        answer.status(),
                                        answer.headers(),
                                        answer.text()
                                                .replaceAll(pattern, replacement)
                                                .getBytes(UTF_8))
                                : result));
    }
}
