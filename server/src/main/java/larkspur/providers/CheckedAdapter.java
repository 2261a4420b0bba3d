package larkspur.providers;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.engine.fence.Witness;
import larkspur.events.Operation;
import larkspur.platform.Loop;
import larkspur.platform.Releases;
import larkspur.transport.Batches;
import larkspur.transport.ForwardingClient;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One region's adapter, which gets no call until it has declared the {@link Abilities} that the cluster's version requires. Until then
 * its calls and health checks fail as in an outage, so orders wait. So do amended calls, while it doesn't declare that it takes them. Look-ups and fences pass, since they make no effect. For the loop's
 * thread.
 */
final class CheckedAdapter extends ForwardingClient {
    private static final Logger LOG = LoggerFactory.getLogger(CheckedAdapter.class);

    /** The header of a call whose order has been amended. */
    static final String AMENDED = "amended";

    /** Longer than the pause between two tries of a call. */
    private static final Duration HELD_BACK_LATELY = Duration.ofMinutes(3);

    private static final Duration BETWEEN_CHECKS = Duration.ofSeconds(30);
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private static final Set<String> PATHS_OF_CALLS = Stream.of(Operation.values())
            .map(operation -> "/v1/" + operation.word())
            .collect(Collectors.toUnmodifiableSet());

    private final Loop loop;
    private final String provider;
    private final String name;
    private final HttpClient client;
    private final IntSupplier clusterVersion;

    /** By its latest usable answer. Null until there has been one. */
    private @Nullable Set<String> declared;

    /** The cluster version that {@link #declared} is known to suffice for, so that a call costs one comparison. */
    private int sufficesFor;

    /** When an amended call was last held back, if one has been. */
    private OptionalLong heldBackNanos = OptionalLong.empty();

    /** @param name the region's in messages */
    CheckedAdapter(Loop loop, String provider, String name, HttpClient client, IntSupplier clusterVersion) {
        this.loop = loop;
        this.provider = provider;
        this.name = name;
        this.client = client;
        this.clusterVersion = clusterVersion;
    }

    /** Keeps asking, since an adapter can be replaced by an earlier release while the node runs. */
    void watch() {
        ask(PATIENCE, failure -> loop.schedule(failure.isEmpty() ? BETWEEN_CHECKS : PATIENCE, this::watch));
    }

    @Override
    public void send(HttpRequest request, Duration timeout, Consumer<Result> callback) {
        if (clusterVersion.getAsInt() == 0 && PATHS_OF_CALLS.contains(request.path())) {
            sendAtAnyVersion(request, timeout, callback);
        } else {
            sendAt(clusterVersion.getAsInt(), request, timeout, callback);
        }
    }

    /** A new cluster may be at the newest version before this node has heard so. A booking's body depends on that, so it has to wait. */
    private void sendAtAnyVersion(HttpRequest request, Duration timeout, Consumer<Result> callback) {
        if (request.method().equals("POST") && request.path().equals("/v1/" + Operation.BOOK.word())) {
            loop.execute(() -> callback.accept(new NotSent("this node has not heard the cluster's version yet")));
        } else {
            sendAt(Releases.CURRENT.getNewestVersion(), request, timeout, callback);
        }
    }

    private void sendAt(int version, HttpRequest request, Duration timeout, Consumer<Result> callback) {
        if ((isAbleAt(version) && !isHeldBack(request)) || !PATHS_OF_CALLS.contains(request.path())) {
            client.send(request, timeout, callback);
            return;
        }
        // The request asks for itself, so that calls resume with the first one after the adapter's upgrade.
        long startNanos = loop.nanoTime();
        ask(timeout, failure -> {
            if (!isAbleAt(version)) {
                callback.accept(
                        new NotSent(failure.or(() -> shortfallAt(version)).orElseThrow()));
            } else if (isHeldBack(request)) {
                heldBackNanos = OptionalLong.of(loop.nanoTime());
                callback.accept(new NotSent(lackOfAmendments()));
            } else if (loop.nanoTime() - startNanos >= timeout.toNanos()) {
                callback.accept(new NotSent(name + " declared its abilities too late for this request"));
            } else {
                client.send(request, timeout, callback);
            }
        });
    }

    private boolean isHeldBack(HttpRequest request) {
        return isKnownToLack(Abilities.AMENDMENTS) && request.headers().has(AMENDED);
    }

    private String lackOfAmendments() {
        return name
                + " does not declare amendments, which the calls of amended orders require. Upgrade it: see docs/providers.md";
    }

    @Override
    protected HttpClient next() {
        return client;
    }

    /** In any other case each call is judged by itself. */
    @Override
    public boolean takesBatches() {
        int version = clusterVersion.getAsInt();
        return version != 0 && isAbleAt(version) && client.takesBatches();
    }

    String name() {
        return name;
    }

    /** False while it has not been heard, since an adapter that is down must not stop the other regions' orders. */
    boolean isKnownToLack(String ability) {
        return declared != null && !declared.contains(ability);
    }

    boolean hasDeclared() {
        return declared != null;
    }

    String provider() {
        return provider;
    }

    /** What keeps calls from this adapter, by its latest declaration. */
    Optional<String> shortfall() {
        if (declared == null) {
            return Optional.empty();
        }
        boolean holdsBack = isKnownToLack(Abilities.AMENDMENTS)
                && heldBackNanos.stream().anyMatch(at -> loop.nanoTime() - at < HELD_BACK_LATELY.toNanos());
        return shortfallAt(clusterVersion.getAsInt())
                .or(() -> Optional.of(lackOfAmendments()).filter(_ -> holdsBack));
    }

    /** Empty while it has not been heard. */
    Set<String> declared() {
        return declared == null ? Set.of() : declared;
    }

    /** Asks the adapter now, and calls back with why a cluster at this version can't use it, if it can't. */
    void checkFor(int version, Consumer<Optional<String>> callback) {
        ask(PATIENCE, failure -> callback.accept(failure.or(() -> shortfallAt(version))));
    }

    private boolean isAbleAt(int version) {
        if (version != sufficesFor && shortfallAt(version).isEmpty()) {
            sufficesFor = version;
        }
        return version == sufficesFor;
    }

    private Optional<String> shortfallAt(int version) {
        List<String> missing = Abilities.missing(provider, declared(), version);
        return missing.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        "%s does not declare %s, which cluster version %d requires. Upgrade it: see docs/providers.md"
                                .formatted(name, String.join(", ", missing), version));
    }

    /** Calls back with why the adapter gave no usable answer, if it gave none. */
    private void ask(Duration timeout, Consumer<Optional<String>> then) {
        new HttpWitness(client, timeout).describe(answer -> {
            switch (answer) {
                case Witness.Declaration declaration -> learn(declaration.abilities());
                case Witness.Undeclared _ -> learn(Set.of());
                case Witness.Failed _ -> {}
            }
            then.accept(
                    answer instanceof Witness.Failed(String error)
                            ? Optional.of(name + " has not declared its abilities: " + error)
                            : Optional.empty());
        });
    }

    private void learn(Set<String> abilities) {
        // Each time, since the region may have moved to a new address, which gets no batch until it has been asked.
        client.allowBatches(abilities.contains(Batches.ABILITY));
        if (!abilities.equals(declared)) {
            declared = abilities;
            sufficesFor = 0;
            shortfall().ifPresent(cause -> LOG.error("An adapter gets no calls, so its orders wait: {}", cause));
        }
    }
}
