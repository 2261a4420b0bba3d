package larkspur.simulation;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntConsumer;
import larkspur.directory.v1.Stamp;
import larkspur.platform.Disk;
import larkspur.platform.Loop;
import larkspur.platform.Network;
import larkspur.replication.Assignment;
import larkspur.replication.GroupId;
import larkspur.replication.Store;
import larkspur.replication.Stores;
import larkspur.replication.v1.Answer;
import larkspur.replication.v1.Envelope;
import larkspur.spi.Bytes;
import larkspur.testkit.Tap;
import larkspur.testkit.TappedStores;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpResponse;
import larkspur.verify.checks.Promise;

/** Mistakes that such a pipeline is prone to, each planted by wrapping something that a node is given. */
enum Bugs implements Plant {
    /** A sync of the log returns at once, and is done a little later. */
    REPLY_BEFORE_FSYNC(Promise.P1, Fault.POWER_LOSS_EVERYWHERE) {
        @Override
        public Disk disk(Disk disk, Loop loop) {
            return new LazyDisk(disk, loop);
        }
    },

    /** A replica that starts takes it that its peers know nothing which it doesn't. */
    NO_START_GATE(Promise.P1, Fault.LAST_COPY_AWAY) {
        @Override
        public Network network(int node, Network network, Loop loop) {
            return new GatelessNetwork(control().network(node, network, loop), loop);
        }

        @Override
        public HttpClient providerClient(HttpClient client, Loop loop) {
            return control().providerClient(client, loop);
        }

        @Override
        public Stores stores(Stores stores) {
            return control().stores(stores);
        }

        @Override
        Plant control() {
            return new Plant() {
                // The true answers would still make a start that has not passed its check give way to the last copy.
                @Override
                public Network network(int node, Network network, Loop loop) {
                    return new Tap(network, (_, _, message) -> {
                        if (message instanceof Envelope envelope && envelope.hasAnswer()) {
                            Envelope.Builder blank = envelope.toBuilder();
                            blank.getAnswerBuilder().clearCheckedEnd();
                            return blank.build();
                        }
                        return message;
                    });
                }

                // The fence would notice nearly every such loss, and close the shard before an order was missed.
                @Override
                public HttpClient providerClient(HttpClient client, Loop loop) {
                    return RecoveryBugs.FENCE_THAT_IGNORES_LATER_CALLS.providerClient(client, loop);
                }

                // On an empty disk the hold would wait for the same peers.
                @Override
                public Stores stores(Stores stores) {
                    return new TappedStores(stores) {
                        @Override
                        public void place(GroupId id, Assignment assignment, Function<Store, Store.Leader> onLeading) {
                            stores.place(id, assignment, onLeading);
                        }

                        @Override
                        public void holdGates(boolean held) {}
                    };
                }
            };
        }
    },

    /** An answer doesn't say who the members are now, so a replica with an old map asks only those that it remembers. */
    GATE_ASKS_OLD_MEMBERS(Promise.P1, Fault.JOIN, Fault.DRAIN, Fault.LAST_COPY_AWAY) {
        // The fence would notice nearly every such loss, and close the shard before an order was missed.
        @Override
        public HttpClient providerClient(HttpClient client, Loop loop) {
            return RecoveryBugs.FENCE_THAT_IGNORES_LATER_CALLS.providerClient(client, loop);
        }

        @Override
        public Network network(int node, Network network, Loop loop) {
            return new Tap(
                    network,
                    (_, _, message) -> message instanceof Envelope envelope && envelope.hasAnswer()
                            ? envelope.toBuilder()
                                    .setAnswer(envelope.getAnswer().toBuilder()
                                            .clearCommitted()
                                            .clearEffective())
                                    .build()
                            : message);
        }
    },

    /** The provider is never asked to close a key in doubt, and the retry goes out under a new one. */
    NEW_KEY_ON_RETRY(Promise.P3, Fault.PROVIDER_FAULTS) {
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

    /** A leader answers a request that writes nothing at once, without asking whether it still leads. */
    STALE_READ(Promise.P6, Fault.DEAF_PAUSE) {
        @Override
        public Store store(Store store, Loop loop) {
            return new SameStore(store) {
                // A request's writes come straight after it asks to be answered, and any other rule reads first.
                private Runnable onWrite;

                @Override
                public void whenConfirmed(Runnable answer) {
                    Loop.Timer atOnce = loop.schedule(Duration.ZERO, answer);
                    onWrite = () -> {
                        atOnce.cancel();
                        store.whenConfirmed(answer);
                    };
                }

                @Override
                public ByteString get(ByteString key) {
                    onWrite = null;
                    return super.get(key);
                }

                @Override
                public void insert(ByteString key, ByteString value) {
                    writing();
                    super.insert(key, value);
                }

                @Override
                public void put(ByteString key, ByteString value) {
                    writing();
                    super.put(key, value);
                }

                private void writing() {
                    if (onWrite != null) {
                        onWrite.run();
                        onWrite = null;
                    }
                }
            };
        }
    };

    final Promise breaks;

    /** Narrowing the faults to these finds the bug in a few seeds, where the whole mix may need a hundred. */
    @SuppressWarnings("ImmutableEnumChecker")
    final List<Fault> exposedBy;

    Bugs(Promise breaks, Fault... exposedBy) {
        this.breaks = breaks;
        this.exposedBy = List.of(exposedBy);
    }

    /** What is planted besides the bug, so that it shows. The seed that catches the bug must pass with this alone. */
    Plant control() {
        return Plant.NONE;
    }

    private record LazyDisk(Disk disk, Loop loop) implements Disk {
        @Override
        public void link(String from, String to) {
            disk.link(from, to);
        }

        @Override
        public File open(String path) {
            return path.startsWith("log/") ? new LazyFile(disk.open(path), loop) : disk.open(path);
        }

        @Override
        public List<String> list(String folder) {
            return disk.list(folder);
        }

        @Override
        public void rename(String from, String to) {
            disk.rename(from, to);
        }

        @Override
        public void delete(String path) {
            disk.delete(path);
        }
    }

    private record LazyFile(Disk.File file, Loop loop) implements Disk.File {
        @Override
        public void sync() {
            loop.schedule(Duration.ofMillis(5), file::sync);
        }

        @Override
        public long size() {
            return file.size();
        }

        @Override
        public byte[] read(long offset, int length) {
            return file.read(offset, length);
        }

        @Override
        public void write(long offset, ByteBuffer bytes) {
            file.write(offset, bytes);
        }

        @Override
        public void close() {
            file.close();
        }
    }

    /** Answers each replica's first question to a peer on the spot, with an empty log. */
    private static final class GatelessNetwork implements Network {
        private final Network network;
        private final Loop loop;
        private final Set<String> answered = new HashSet<>();
        private Receiver receiver;

        GatelessNetwork(Network network, Loop loop) {
            this.network = network;
            this.loop = loop;
        }

        @Override
        public void send(int node, Topic topic, MessageLite message) {
            network.send(node, topic, message);
            if (message instanceof Envelope question
                    && question.hasAsk()
                    && hasCluster(question)
                    && answered.add(question.getStore() + " " + node)) {
                ByteString answer = question.toBuilder()
                        .setAnswer(Answer.newBuilder().setLife(question.getAsk().getLife()))
                        .build()
                        .toByteString();
                loop.execute(() -> {
                    try {
                        receiver.receive(node, answer);
                    } catch (InvalidProtocolBufferException e) {
                        throw new AssertionError(e);
                    }
                });
            }
        }

        /** A node on an empty disk hears no answer until it has been given the map. */
        private static boolean hasCluster(Envelope question) {
            return !Bytes.decode(Stamp.parser(), question.getStamp())
                    .getCluster()
                    .isEmpty();
        }

        @Override
        public void hurry(int to) {
            network.hurry(to);
        }

        @Override
        public void onUnreachable(IntConsumer listener) {
            network.onUnreachable(listener);
        }

        @Override
        public void listen(Topic topic, Receiver newReceiver) {
            if (topic == Topic.REPLICATION) {
                receiver = newReceiver;
            }
            network.listen(topic, newReceiver);
        }
    }
}
