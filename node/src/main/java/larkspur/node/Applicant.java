package larkspur.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import larkspur.directory.ClusterId;
import larkspur.directory.History;
import larkspur.directory.v1.Profile;
import larkspur.node.v1.Application;
import larkspur.node.v1.Welcome;
import larkspur.storage.FileDisk;
import larkspur.transport.HttpServer;
import larkspur.transport.TlsTrouble;
import larkspur.transport.Trust;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * A node that joins. At each start it asks a member for its number, the settings and the map. It keeps the answer, encrypted, so
 * that it can also start when no member does. A founder only asks the others for their settings.
 */
record Applicant(List<URI> members, Profile profile, Path dataDir, String secret, History history) {
    private static final Logger LOG = LoggerFactory.getLogger(Applicant.class);
    private static final String FILE = "welcome";
    private static final Duration CONNECTING = Duration.ofSeconds(2);
    private static final Duration DECIDING = Duration.ofSeconds(15);
    private static final Duration PAUSE = Duration.ofSeconds(1);
    private static final int ROUNDS = 60;
    /** Enough to find a running member at once, and few enough that a thousand founders can start together. */
    private static final int MOST_ASKED_AT_ONCE = 8;

    /** Fails now if a new node's address or secret is wrong, and changes nothing in the cluster. */
    void knock(Trust trust) throws IOException, InterruptedException {
        if (isAnsweredFor(trust)) {
            throw new WrongFolder(("A node already answers at %s, and this one would take its place. Give it a --url of"
                            + " its own, and see that LARKSPUR_URL is not set for another command")
                    .formatted(profile.getUrl()));
        }
        if (stored().isEmpty()) {
            requireSameHistory(apply(trust, enquiry(), Optional.empty()));
        }
    }

    /** It does not listen yet, so whoever answers at its URL is another node. To the members it would be that one on a new disk. */
    boolean isAnsweredFor(Trust trust) throws InterruptedException {
        try {
            int status = ask(
                            trust.blockingClient(),
                            URI.create(profile.getUrl()),
                            enquiry().build())
                    .statusCode();
            return status == 200 || status == 409;
        } catch (IOException _) {
            return false;
        }
    }

    /** @param patience how long it waits for a founder's settings, if the cluster is only starting */
    Welcome enter(Trust trust, Duration patience) throws IOException, InterruptedException {
        Optional<Welcome> stored = stored();
        Application.Builder application =
                Application.newBuilder().setProfile(profile).setCluster(history.cluster());
        // A new secret can't open the stored answer, and the URL may be new too.
        stored.map(Welcome::getNode)
                .or(() -> history.cluster().equals(ClusterId.NONE) ? Optional.empty() : LayoutFile.nodeOf(dataDir))
                .ifPresent(application::setNode);
        Welcome answer = apply(trust, application, stored);
        requireSameHistory(answer);
        Welcome welcome = stored.map(own -> withLaterOf(own, answer)).orElse(answer);
        if (welcome.getFirstHand()) {
            return welcome;
        }
        // Nodes that are restarted together are often given new settings, and the founders may come up last.
        long untilNanos = System.nanoTime() + (welcome.getConfirmed() ? 0 : patience.toNanos());
        Optional<Welcome> current = withFoundersSettings(welcome, trust);
        while (current.isEmpty() && untilNanos - System.nanoTime() > 0) {
            Thread.sleep(PAUSE);
            current = withFoundersSettings(welcome, trust);
        }
        if (current.isPresent()) {
            return current.get();
        }
        LOG.warn("Starting with settings that may be old, as no founder has answered");
        List<URI> joined =
                DataFolder.joinedNodes(dataDir, settingsOf(welcome).nodes().size());
        return withLaterSettings(welcome, joined, trust).orElse(welcome);
    }

    /** Release 0.2.0 stored nothing that orders two settings. Then those of a cluster at work count. */
    private static Welcome withLaterOf(Welcome stored, Welcome answer) {
        if (!ClusterId.agree(stored.getMap().getCluster(), answer.getMap().getCluster())) {
            return answer;
        }
        return SettingsOrder.isLater(answer, stored)
                        || (answer.getConfirmed() && SettingsOrder.mayBeLater(answer, stored))
                ? SettingsOrder.succeed(stored, answer)
                : SettingsOrder.withSettingsOf(SettingsOrder.succeed(answer, stored), answer);
    }

    /** Asks the members and these nodes, and is empty if none has later settings than the welcome. */
    Optional<Welcome> withLaterSettings(Welcome welcome, List<URI> nodes, Trust trust) throws InterruptedException {
        Set<URI> asked = new LinkedHashSet<>(members);
        asked.addAll(nodes);
        asked.remove(URI.create(profile.getUrl()));
        return firstAnswer(
                        List.copyOf(asked),
                        enquiry().setCluster(welcome.getMap().getCluster()).build(),
                        trust,
                        answer -> isOfCluster(answer, welcome) && SettingsOrder.isLater(answer, welcome))
                .map(answer -> takeUp(answer, welcome));
    }

    private static Welcome takeUp(Welcome answer, Welcome welcome) {
        return SettingsOrder.withSettingsOf(SettingsOrder.succeed(welcome, answer), welcome);
    }

    /**
     * A member that joined has the settings of its own last start. This asks the founders, and is empty if none answers. They may
     * have moved, and then only the members lead to them. Those who are asked also learn where this node is.
     */
    Optional<Welcome> withFoundersSettings(Welcome welcome, Trust trust) throws InterruptedException {
        Application application = enquiry()
                .setNode(welcome.getNode())
                .setCluster(welcome.getMap().getCluster())
                .build();
        Predicate<Welcome> ofCluster = answer -> isOfCluster(answer, welcome);
        Set<URI> asked = new LinkedHashSet<>(members);
        asked.addAll(settingsOf(welcome).nodes());
        firstAnswer(members, application, trust, ofCluster)
                .ifPresent(member -> asked.addAll(settingsOf(member).nodes()));
        return firstAnswer(List.copyOf(asked), application, trust, ofCluster.and(Welcome::getFirstHand))
                .map(answer -> takeUp(answer, welcome));
    }

    /** A node's machine may serve another cluster by now, whose nodes on empty folders have no id yet. */
    private boolean isOfCluster(Welcome answer, Welcome own) {
        return isOfCluster(answer)
                && ClusterId.leadsTo(own.getMap().getCluster(), answer.getMap().getCluster());
    }

    private boolean isOfCluster(Welcome answer) {
        return ClusterId.leadsTo(history.cluster(), answer.getMap().getCluster());
    }

    /** A member that is not confirmed may itself be the one on the wrong folder. */
    void requireSameHistory(Welcome welcome) {
        if (welcome.getConfirmed() && history.isApartFrom(History.of(welcome.getMap()))) {
            throw new WrongFolder(history.conflictWith(welcome.getMap().getCluster()));
        }
    }

    /** The welcome of the first to answer among a few members chosen at random. It changes nothing, here or in the cluster. */
    Optional<Welcome> enquire(Trust trust) throws InterruptedException {
        return firstAnswer(members, enquiry().build(), trust, _ -> true);
    }

    /** The welcome of one of this cluster's nodes at these URLs that is calling the providers. */
    Optional<Welcome> enquireOfCallers(List<URI> nodes, Trust trust) throws InterruptedException {
        return firstAnswer(
                nodes,
                enquiry().build(),
                trust,
                answer -> answer.getCalls() && ClusterId.agree(answer.getMap().getCluster(), history.cluster()));
    }

    private Optional<Welcome> firstAnswer(
            List<URI> asked, Application application, Trust trust, Predicate<Welcome> wanted)
            throws InterruptedException {
        List<URI> shuffled = new ArrayList<>(asked);
        Collections.shuffle(shuffled);
        List<Callable<Welcome>> questions = shuffled.stream()
                .limit(MOST_ASKED_AT_ONCE)
                .<Callable<Welcome>>map(member -> () -> open(
                                ask(trust.blockingClient(), member, application).body(), secret)
                        .filter(wanted)
                        .orElseThrow())
                .toList();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            return questions.isEmpty() ? Optional.empty() : Optional.of(threads.invokeAny(questions));
        } catch (ExecutionException _) {
            return Optional.empty();
        }
    }

    /** A member gives no seat to an applicant that names a number. */
    private Application.Builder enquiry() {
        return Application.newBuilder().setProfile(profile).setNode(-1);
    }

    private Optional<Welcome> stored() throws IOException {
        return read(dataDir.resolve(FILE), secret)
                .map(welcome -> welcome.toBuilder()
                        .setConfirmed(false)
                        .setFirstHand(false)
                        .build());
    }

    /** Empty if the file is missing, damaged or of another secret. */
    static Optional<Welcome> read(Path file, String secret) throws IOException {
        Optional<byte[]> sealed = SmallFile.bytesOf(file);
        return sealed.isPresent() ? open(sealed.get(), secret) : Optional.empty();
    }

    private Welcome apply(Trust trust, Application.Builder application, Optional<Welcome> stored)
            throws IOException, InterruptedException {
        String trouble = "";
        for (int round = 0; round < ROUNDS; round++) {
            for (URI member : members) {
                HttpResponse<byte[]> response;
                try {
                    response = ask(trust.blockingClient(), member, application.build());
                } catch (IOException e) {
                    trouble = member + TlsTrouble.of(e).map(": "::concat).orElse(" did not answer (" + e + ")");
                    continue;
                }
                Optional<Welcome> welcome = open(response.body(), secret);
                if (welcome.isPresent()) {
                    // A confirmed one gets this node refused if it is of another cluster.
                    if (welcome.get().getConfirmed() || isOfCluster(welcome.get())) {
                        return welcome.get();
                    }
                    trouble = member + " has no folder of this node's cluster";
                    continue;
                }
                trouble = member + " says: " + describe(response);
                if (response.statusCode() < 500) {
                    throw new IOException("Can't join. " + trouble);
                }
            }
            if (stored.isPresent()) {
                LOG.warn("No member has answered. {}", trouble);
                return stored.get();
            }
            if (round == 0) {
                LOG.warn("Waiting to join. {}", trouble);
            }
            Thread.sleep(PAUSE);
        }
        throw new IOException("Can't join. " + trouble);
    }

    /** Call it once the data folder is known to be this cluster's. */
    void remember(Welcome welcome) {
        FileDisk.replace(dataDir.resolve(FILE), Seal.ofWelcomes(secret).close(welcome.toByteArray()));
    }

    /** A member of a later version may know more settings. */
    static ClusterSettings settingsOf(Welcome welcome) {
        return JsonMapper.shared()
                .readerFor(ClusterSettings.class)
                .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                .readValue(welcome.getSettings());
    }

    @Override
    public String toString() {
        return profile.getUrl();
    }

    private HttpResponse<byte[]> ask(HttpClient client, URI member, Application application)
            throws IOException, InterruptedException {
        return client.send(
                HttpRequest.newBuilder(member.resolve(Reception.PATH))
                        .timeout(application.hasNode() ? CONNECTING : DECIDING)
                        .POST(HttpRequest.BodyPublishers.ofByteArray(
                                Seal.ofApplications(secret).close(application.toByteArray())))
                        .build(),
                HttpResponse.BodyHandlers.ofByteArray());
    }

    private static Optional<Welcome> open(byte[] sealed, String secret) throws IOException {
        Optional<byte[]> plain = Seal.ofWelcomes(secret).open(sealed);
        return plain.isEmpty() ? Optional.empty() : Optional.of(Welcome.parseFrom(plain.get()));
    }

    private static String describe(HttpResponse<byte[]> response) {
        if (response.statusCode() == HttpServer.NEEDS_TLS) {
            return "it speaks only TLS. Give this node --tls-dir and https:// URLs.";
        }
        return List.of(403, 409, 503).contains(response.statusCode())
                ? new String(response.body(), UTF_8).lines().findFirst().orElse("")
                : "status " + response.statusCode() + ". It may not be a Larkspur node.";
    }
}
