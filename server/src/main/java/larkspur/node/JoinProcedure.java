package larkspur.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import larkspur.directory.ClusterId;
import larkspur.directory.History;
import larkspur.directory.v1.Profile;
import larkspur.directory.v1.Settings;
import larkspur.node.v1.Application;
import larkspur.node.v1.JoinResponse;
import larkspur.platform.Seal;
import larkspur.storage.DiskFull;
import larkspur.storage.FileDisk;
import larkspur.transport.HttpServer;
import larkspur.transport.TlsTrouble;
import larkspur.transport.Trust;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node that joins. At each start it asks a member for its number, the map, and the addresses of the founders and providers. It keeps the
 * answer, encrypted, so that it can also start when no member does. A founder only asks the others whether they are of its cluster.
 */
record JoinProcedure(List<URI> members, Profile profile, Path dataDir, String secret, History history) {
    private static final Logger LOG = LoggerFactory.getLogger(JoinProcedure.class);

    /** The last answer, for a start at which no member is up: a nonce, and the {@code JoinResponse} encrypted with AES-GCM. */
    private static final String FILE = "welcome";

    private static final Duration PAUSE = Duration.ofSeconds(1);
    private static final int ROUNDS = 60;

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
            int status = client(trust)
                    .ask(URI.create(profile.getUrl()), enquiry().build())
                    .statusCode();
            return status == 200 || status == 409;
        } catch (IOException _) {
            return false;
        }
    }

    JoinResponse enter(Trust trust) throws IOException, InterruptedException {
        Optional<JoinResponse> stored = stored();
        Application.Builder application =
                Application.newBuilder().setProfile(profile).setCluster(history.cluster());
        // A new secret can't open the stored answer, and the URL may be new too.
        stored.map(JoinResponse::getNode)
                .or(() -> history.cluster().equals(ClusterId.NONE) ? Optional.empty() : LayoutFile.nodeOf(dataDir))
                .ifPresent(application::setNode);
        JoinResponse answer = apply(trust, application, stored);
        requireSameHistory(answer);
        if (answer.getFirstHand()) {
            return answer;
        }
        // The member may be on an old disk, so its addresses serve only a node that has none.
        JoinResponse own = stored.filter(last -> ClusterId.agree(
                        last.getMap().getCluster(), answer.getMap().getCluster()))
                .map(last -> withAddressesOf(last, answer))
                .orElse(answer);
        return askFounders(own, trust).orElseGet(() -> withLatestProviders(own));
    }

    private JoinResponse withLatestProviders(JoinResponse welcome) {
        LOG.warn("Starting with addresses that may be old, as no founder has answered");
        Settings folders = DataFolder.settingsIn(dataDir);
        Settings members = welcome.getMap().getSettings();
        return ProviderSettings.in(members.getNumber() > folders.getNumber() ? members : folders)
                .map(regions -> ProviderSettings.replaceIn(welcome, regions))
                .orElse(welcome);
    }

    /**
     * The welcome with a founder's addresses, or empty if none answers. The founders may have moved, and then only the members lead to
     * them. Those who are asked also learn where this node is.
     */
    Optional<JoinResponse> askFounders(JoinResponse welcome, Trust trust) throws InterruptedException {
        Application application = enquiry()
                .setNode(welcome.getNode())
                .setCluster(welcome.getMap().getCluster())
                .build();
        Predicate<JoinResponse> ofCluster = answer -> isOfCluster(answer, welcome);
        Set<URI> asked = new LinkedHashSet<>(members);
        asked.addAll(ClusterSettings.of(welcome).nodes());
        client(trust)
                .firstAnswer(members, application, ofCluster)
                .ifPresent(member -> asked.addAll(ClusterSettings.of(member).nodes()));
        return client(trust)
                .firstAnswer(List.copyOf(asked), application, ofCluster.and(JoinResponse::getFirstHand))
                .map(answer -> withAddressesOf(answer, welcome));
    }

    private static JoinResponse withAddressesOf(JoinResponse source, JoinResponse welcome) {
        return source.toBuilder()
                .setNode(welcome.getNode())
                .setMap(welcome.getMap())
                .setConfirmed(welcome.getConfirmed())
                .build();
    }

    /** A node's machine may serve another cluster by now, whose nodes on empty folders have no id yet. */
    private boolean isOfCluster(JoinResponse answer, JoinResponse own) {
        return isOfCluster(answer)
                && ClusterId.leadsTo(own.getMap().getCluster(), answer.getMap().getCluster());
    }

    private boolean isOfCluster(JoinResponse answer) {
        return ClusterId.leadsTo(history.cluster(), answer.getMap().getCluster());
    }

    /** A member that is not confirmed may itself be the one on the wrong folder. */
    void requireSameHistory(JoinResponse welcome) {
        if (welcome.getConfirmed() && history.isApartFrom(History.of(welcome.getMap()))) {
            throw new WrongFolder(history.conflictWith(welcome.getMap().getCluster()));
        }
    }

    /** The welcome of the first to answer among a few members chosen at random. It changes nothing, here or in the cluster. */
    Optional<JoinResponse> enquire(Trust trust) throws InterruptedException {
        return client(trust).firstAnswer(members, enquiry().build(), _ -> true);
    }

    /** The welcome of one of this cluster's nodes at these URLs that is calling the providers. */
    Optional<JoinResponse> enquireOfCallers(List<URI> nodes, Trust trust) throws InterruptedException {
        return client(trust)
                .firstAnswer(
                        nodes,
                        enquiry().build(),
                        answer -> answer.getCalls()
                                && ClusterId.agree(answer.getMap().getCluster(), history.cluster()));
    }

    private JoinClient client(Trust trust) {
        return new JoinClient(secret, trust);
    }

    private Application.Builder enquiry() {
        return JoinClient.enquiry().setProfile(profile);
    }

    /** Empty if the file is missing, damaged or of another secret. */
    private Optional<JoinResponse> stored() throws IOException {
        Optional<byte[]> sealed = SmallFile.bytesOf(dataDir.resolve(FILE));
        Optional<JoinResponse> stored = sealed.isPresent() ? JoinClient.open(sealed.get(), secret) : Optional.empty();
        return stored.map(welcome ->
                welcome.toBuilder().setConfirmed(false).setFirstHand(false).build());
    }

    private JoinResponse apply(Trust trust, Application.Builder application, Optional<JoinResponse> stored)
            throws IOException, InterruptedException {
        String trouble = "";
        for (int round = 0; round < ROUNDS; round++) {
            for (URI member : members) {
                HttpResponse<byte[]> response;
                try {
                    response = client(trust).ask(member, application.build());
                } catch (IOException e) {
                    trouble = member + TlsTrouble.of(e).map(": "::concat).orElse(" did not answer (" + e + ")");
                    continue;
                }
                Optional<JoinResponse> welcome = JoinClient.open(response.body(), secret);
                if (welcome.isPresent()) {
                    // A confirmed one gets this node refused if it is of another cluster.
                    if (welcome.get().getConfirmed() || isOfCluster(welcome.get())) {
                        ReleaseCheck.requireBeside(welcome.get());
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
    void remember(JoinResponse welcome) {
        try {
            FileDisk.replace(dataDir.resolve(FILE), Seal.ofWelcomes(secret).close(welcome.toByteArray()));
        } catch (DiskFull e) {
            // The file only stands in for members that don't answer, and may always be out of date.
            LOG.warn("{}, since the disk is full", e.getMessage());
        }
    }

    @Override
    public String toString() {
        return profile.getUrl();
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
