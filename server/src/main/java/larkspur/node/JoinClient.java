package larkspur.node;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import larkspur.directory.ClusterMap;
import larkspur.node.v1.Application;
import larkspur.node.v1.JoinResponse;
import larkspur.platform.Seal;
import larkspur.transport.Trust;
import larkspur.transport.Urls;

/** Calls the {@link JoinEndpoint} of other nodes. That takes the cluster's secret and no key, so a node answers as soon as it listens. */
public final class JoinClient {
    private static final Duration CONNECTING = Duration.ofSeconds(2);
    /** An enquiry is often the first request of a cold JVM, and its caller takes silence for a node that is down. */
    private static final Duration ENQUIRING = Duration.ofSeconds(10);

    private static final Duration DECIDING = Duration.ofSeconds(15);
    /** Enough to find a running member at once, and few enough that a thousand founders can start together. */
    private static final int MOST_ASKED_AT_ONCE = 8;

    private final String secret;
    private final Trust trust;

    public JoinClient(String secret, Trust trust) {
        this.secret = secret;
        this.trust = trust;
    }

    /** Empty if no node of this cluster answers there. */
    public Optional<ClusterMap> mapOf(URI node) throws InterruptedException {
        return firstAnswer(List.of(node), enquiry().build(), _ -> true)
                .map(welcome -> ClusterMap.of(ClusterSettings.of(welcome).founding(), welcome.getMap()));
    }

    /** A member gives no seat to a joiner that names a number. */
    static Application.Builder enquiry() {
        return Application.newBuilder().setNode(-1);
    }

    /** The first wanted welcome from a few of these nodes, chosen at random. */
    Optional<JoinResponse> firstAnswer(List<URI> asked, Application application, Predicate<JoinResponse> wanted)
            throws InterruptedException {
        List<URI> shuffled = new ArrayList<>(asked);
        Collections.shuffle(shuffled);
        List<Callable<JoinResponse>> questions = shuffled.stream()
                .limit(MOST_ASKED_AT_ONCE)
                .<Callable<JoinResponse>>map(member ->
                        () -> open(ask(member, application).body(), secret)
                                .filter(wanted)
                                .orElseThrow())
                .toList();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            return questions.isEmpty() ? Optional.empty() : Optional.of(threads.invokeAny(questions));
        } catch (ExecutionException _) {
            return Optional.empty();
        }
    }

    HttpResponse<byte[]> ask(URI member, Application application) throws IOException, InterruptedException {
        return trust.blockingClient()
                .send(
                        HttpRequest.newBuilder(Urls.forJdk(member.resolve(JoinEndpoint.PATH)))
                                .timeout(patienceFor(application))
                                .POST(HttpRequest.BodyPublishers.ofByteArray(
                                        Seal.ofApplications(secret).close(application.toByteArray())))
                                .build(),
                        HttpResponse.BodyHandlers.ofByteArray());
    }

    private static Duration patienceFor(Application application) {
        if (!application.hasNode()) {
            return DECIDING;
        }
        return application.getNode() < 0 ? ENQUIRING : CONNECTING;
    }

    /** Empty if it is damaged or of another secret. */
    static Optional<JoinResponse> open(byte[] sealed, String secret) throws IOException {
        Optional<byte[]> plain = Seal.ofWelcomes(secret).open(sealed);
        return plain.isEmpty() ? Optional.empty() : Optional.of(JoinResponse.parseFrom(plain.get()));
    }
}
