package larkspur.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.certs.Authority;
import larkspur.directory.ClusterMap;
import larkspur.directory.GroupPlacements;
import larkspur.directory.v1.NodeRecord;
import larkspur.node.ClusterSettings;
import larkspur.node.DataFolder;
import larkspur.node.JoinClient;
import larkspur.node.KeyHistory;
import larkspur.node.NodeCommand;
import larkspur.platform.ClusterSecret;
import larkspur.platform.Folders;
import larkspur.transport.Trust;
import org.jspecify.annotations.Nullable;

/** The nodes and simulators that live in one folder of this machine. */
final class LocalCluster {
    private static final Duration START_LIMIT = Duration.ofMinutes(3);
    private static final Duration CATCH_UP_PATIENCE = Duration.ofSeconds(30);
    private static final Duration FOUNDERS_PATIENCE = Duration.ofSeconds(60);

    private final Path dir;
    private final Secrets secrets;
    private ClusterPlan plan;
    private boolean founded;
    private boolean keysCompared;
    private @Nullable Trust trust;

    /** Keeps the secrets of the stored cluster, if there is one. */
    LocalCluster(Path dir, ClusterPlan plan, Optional<ClusterFile> stored) {
        this(
                dir,
                plan,
                stored.map(Secrets::of).orElseGet(Secrets::fresh),
                stored.filter(ClusterFile::hasRun).isPresent());
    }

    LocalCluster(Path dir, ClusterPlan plan, Secrets secrets, boolean founded) {
        this.dir = dir.toAbsolutePath();
        this.plan = plan;
        this.secrets = secrets;
        this.founded = founded;
    }

    /** Whether it has ever accepted orders. A first start that failed does not count. */
    boolean isFounded() {
        return founded;
    }

    ClusterPlan plan() {
        return plan;
    }

    List<Member> nodes() {
        return plan.members().stream().map(this::node).toList();
    }

    Member node(int id) {
        return lineup().node(id);
    }

    List<Member> simulators() {
        return lineup().simulators();
    }

    Api api() {
        return new Api(plan.nodeUrls(), secrets.firstOperatorKey(), trust());
    }

    Api apiBySecret() {
        return new Api(
                plan.nodeUrls(), ClusterSecret.of(secrets.clusterSecret()).settingsKey(), trust());
    }

    Readiness readiness() {
        return readiness(plan);
    }

    private Readiness readiness(ClusterPlan of) {
        return new Readiness(of, secrets.firstOperatorKey(), trust());
    }

    Optional<Path> ca() {
        return lineup().ca();
    }

    private Lineup lineup() {
        return new Lineup(dir, plan);
    }

    private Trust trust() {
        if (trust == null) {
            trust = Trust.of(ca().orElse(null));
        }
        return trust;
    }

    /** Lets {@code node} itself judge its options, before anything is stored or started. */
    ClusterSettings check() {
        var arguments = new ArrayList<>(node(0).arguments());
        arguments.removeIf(argument -> argument.startsWith("--config=") || argument.equals(Larkspur.IGNORE_VARIABLES));
        return Larkspur.commandLine(secrets.variables(plan.nodeOptions()))
                .parseArgs(arguments.toArray(String[]::new))
                .asCommandLineList()
                .getLast()
                .<NodeCommand>getCommand()
                .settings()
                .cluster();
    }

    /**
     * Starts whatever is not running, and returns once orders are accepted. If it can't, it stops what it started.
     *
     * @return the members that it started
     */
    List<Member> up(PrintWriter out) throws IOException, InterruptedException {
        if (plan.tls() && Files.notExists(lineup().tlsDir().resolve("cert.pem"))) {
            Instant now = Instant.now();
            new Authority(dir.resolve("tls"))
                    .issue(
                            List.of(ClusterPlan.HOST, "localhost"),
                            now,
                            now.plus(Duration.ofDays(Authority.DEFAULT_DAYS)));
        }
        forgetGone();
        var asked = readiness();
        List<Member> running =
                members().filter(member -> member.process().isPresent()).toList();
        for (Member node : nodes()) {
            if (running.contains(node) && api().isRefusedBy(node.url())) {
                throw new Failure("%s runs with other keys than those in %s. Run `larkspur down`, and then this again"
                        .formatted(node.name(), ClusterFile.in(dir)));
            }
        }
        List<Member> absent = members()
                .filter(member ->
                        !running.contains(member) && (simulators().contains(member) || !asked.answers(member.url())))
                .toList();
        for (Member member : absent) {
            member.requireFreePorts();
        }
        save();
        List<Map<String, String>> lastKeys = Secrets.beforeEdits(dir);
        if (!founded && nodes().stream().map(Member::dataDir).noneMatch(DataFolder::hasId)) {
            DataFolder.found(nodes().getFirst().dataDir());
        }
        try (var startup = new Startup(running)) {
            for (Member member : absent) {
                if (joiners().stream().noneMatch(member::isSameAs)) {
                    startup.start(member);
                }
            }
            // A node that has joined takes the addresses from a founder, and they may have changed.
            require(this::silentFounder, startup);
            var foundersAlone = new Deadline(FOUNDERS_PATIENCE);
            require(
                    () -> {
                        startNeeded(startup, foundersAlone.hasPassed());
                        sendNewKeys(lastKeys);
                        return readiness(
                                        plan.withMembers(plan.members().stream().filter(id -> isStarted(id, startup))))
                                .obstacleToOrders();
                    },
                    startup);
            require(
                    () -> {
                        sendNewKeys(lastKeys);
                        return Optional.of("no node has taken the keys in " + ClusterFile.in(dir))
                                .filter(_ -> !keysCompared && !lastKeys.isEmpty());
                    },
                    startup);
            Secrets.forgetEdits(dir);
            startNeeded(startup, false);
            setStrangersAside(startup, out);
            require(() -> readiness().obstacleToOrders(), startup);
            founded = true;
            await(() -> readiness().nodeCatchingUp(), startup, CATCH_UP_PATIENCE)
                    .ifPresent(
                            url -> out.println(url + " is still catching up. Stop no other node until it is ready."));
            forgetGone().forEach(startup::forget);
            save();
            return startup.keep();
        }
    }

    /** Once a node can tell, gives the cluster the keys that were edited in cluster.json. One that it has replaced stays replaced. */
    private void sendNewKeys(List<Map<String, String>> lastKeys) throws IOException, InterruptedException {
        // The nodes answer before they have sealed their settings under a new secret.
        ClusterSecret secret = ClusterSecret.of(secrets.clusterSecret(), secrets.oldClusterSecrets(dir));
        for (URI url : plan.nodeUrls()) {
            Api bySecret = new Api(List.of(url), secret.settingsKey(), trust());
            if (keysCompared || bySecret.peek(url.resolve(SettingsCommand.PATH)).isEmpty()) {
                continue;
            }
            Optional<ClusterMap> map = new JoinClient(secret.current(), trust()).mapOf(url);
            ClusterSettings options = check();
            Map<String, String> keys = map.stream()
                    .flatMap(known -> new KeyHistory(known, secret).editsIn(options, lastKeys))
                    .collect(Collectors.toMap(
                            key -> key.flag, key -> key.textIn(options).replace(' ', ',')));
            if (!keys.isEmpty()) {
                try {
                    var _ = SettingsCommand.change(bySecret, keys);
                } catch (KeysUnconfirmed _) {
                    // Those nodes have yet to be started, and check no key until they have their peers' settings.
                }
            }
            keysCompared = map.isPresent();
            if (keysCompared && api().isRefusedBy(url)) {
                throw new Failure("the operator_key in %s has been replaced. Put the current one there, or a new one"
                        .formatted(ClusterFile.in(dir)));
            }
        }
    }

    /** Stores these options for the next start. */
    void keepOptions(Map<String, String> options) throws IOException {
        plan = new ClusterPlan(
                plan.founders(), plan.members(), plan.port(), plan.shards(), plan.peerHost(), options, plan.tls());
        save();
    }

    /**
     * Admits a node of which the cluster needs nothing. If its folder is refused, as one is that a restore left out, it comes on a
     * new one.
     */
    void admitOnAnyFolder(int id, PrintWriter out) throws IOException, InterruptedException {
        try (var startup = new Startup(List.of())) {
            try {
                admit(id, startup);
            } catch (Failure failure) {
                if (!startup.hasRefusedItsFolder(node(id))) {
                    throw failure;
                }
                out.printf("Node %d starts on a new folder, since its old one is not of this cluster's history.%n", id);
                setFolderAside(id, out);
                admit(id, startup);
            }
        }
    }

    /** Adds a node to cluster.json, and returns once it runs and the cluster knows of it. */
    void admit(int id) throws IOException, InterruptedException {
        try (var startup = new Startup(List.of())) {
            admit(id, startup);
        }
    }

    private void admit(int id, Startup startup) throws IOException, InterruptedException {
        Member node = node(id);
        if (node.process().isEmpty()) {
            node.requireFreePorts();
            startup.start(node);
        }
        require(() -> silence(id), startup);
        startup.keep();
        plan = plan.with(id);
        save();
    }

    /** Starts the demo shop unless it runs, and returns once it answers. The cluster must be up. */
    void openShop() throws IOException, InterruptedException {
        Member shop = lineup().shop();
        if (shop.process().isEmpty()) {
            shop.requireFreePorts();
            try (var startup = new Startup(List.of())) {
                startup.start(shop);
                require(() -> Optional.of("the shop does not answer").filter(_ -> !Api.isOk(shop.url())), startup);
                startup.keep();
            }
        }
    }

    /** Takes a node out of cluster.json. Its folder stays. */
    void retire(int id) throws IOException {
        plan = plan.without(id);
        save();
    }

    private List<Member> joiners() {
        return plan.members().stream()
                .filter(id -> id >= plan.founders())
                .map(this::node)
                .toList();
    }

    private boolean isStarted(int id, Startup startup) {
        return startup.has(node(id))
                || api().peek(plan.url(id).resolve("/v1/nodes")).isPresent();
    }

    /**
     * The maps of the nodes that run. After a restore they know nothing of the nodes that joined since the backup. The API won't do, since
     * a node checks no key until the peers that are yet to be started have answered it.
     */
    private List<ClusterMap> maps() throws InterruptedException {
        var client = new JoinClient(secrets.clusterSecret(), trust());
        List<ClusterMap> maps = new ArrayList<>();
        for (URI url : plan.nodeUrls()) {
            client.mapOf(url).ifPresent(maps::add);
        }
        return maps;
    }

    private static boolean holdsAnything(ClusterMap map, int id) {
        return map.groupPlacements().stream()
                .anyMatch(groupPlacement ->
                        GroupPlacements.nodesNeededBy(groupPlacement).contains(id));
    }

    /**
     * Starts the members that a map lists, and any other node of this folder that a map puts replicas on. That is one whose
     * joining was interrupted, or that was drained after the backup.
     *
     * @param unlisted the other members too, since the founders' maps may all be old
     */
    private void startNeeded(Startup startup, boolean unlisted) throws IOException, InterruptedException {
        Optional<ClusterMap> latest = maps().stream().max(Comparator.comparingLong(ClusterMap::version));
        for (int id = 0; id < ClusterPlan.MAX_NODES; id++) {
            int number = id;
            Optional<ClusterMap> listing =
                    latest.filter(map -> map.seatAt(plan.url(number).toString())
                            .filter(seat -> seat.getNode() == number)
                            .isPresent());
            boolean needed = plan.members().contains(id)
                    ? unlisted || latest.isEmpty() || listing.isPresent()
                    : listing.filter(map -> holdsAnything(map, number)).isPresent()
                            && Files.isDirectory(node(id).dataDir());
            if (needed && !isStarted(id, startup)) {
                plan = plan.with(id);
                save();
                if (node(id).process().isEmpty()) {
                    node(id).requireFreePorts();
                    startup.start(node(id));
                }
            }
        }
    }

    /** Call it once orders are accepted. A member that no map lists by then is not of this history, and its folder would be refused. */
    private void setStrangersAside(Startup startup, PrintWriter out) throws IOException {
        for (int id : plan.members()) {
            if (id >= plan.founders() && !isStarted(id, startup)) {
                out.printf("Node %d is left out, since the cluster's data is from before it joined.%n", id);
                setFolderAside(id, out);
                plan = plan.without(id);
            }
        }
    }

    private void setFolderAside(int id, PrintWriter out) throws IOException {
        Path folder = node(id).dataDir();
        if (Files.exists(folder)) {
            Path aside = Files.createTempDirectory(folder.getParent(), "left-out-" + folder.getFileName() + "-");
            Folders.makeDurable(Files.move(folder, aside, StandardCopyOption.REPLACE_EXISTING));
            out.printf("Its folder is now %s. Delete that once you have no use for it.%n", aside);
        }
    }

    private Stream<Member> members() {
        return Stream.concat(simulators().stream(), nodes().stream());
    }

    private Optional<String> silentFounder() {
        return plan.members().stream()
                .filter(id -> id < plan.founders())
                .flatMap(id -> silence(id).stream())
                .findFirst();
    }

    private Optional<String> silence(int id) {
        return Api.isOk(plan.url(id).resolve("/livez"), trust())
                ? Optional.empty()
                : Optional.of("the node at " + plan.url(id) + " does not answer");
    }

    /** A node that an operator has declared gone halts when it hears so, and is not started again. Its own map may not say so yet, so all are asked. */
    private List<Member> forgetGone() throws InterruptedException {
        List<Integer> gone = maps().stream()
                .flatMap(map -> map.seats().stream())
                .filter(seat -> seat.getState() == NodeRecord.State.GONE)
                .map(NodeRecord::getNode)
                .filter(plan.members()::contains)
                .distinct()
                .toList();
        List<Member> forgotten = gone.stream().map(this::node).toList();
        gone.forEach(id -> plan = plan.without(id));
        return forgotten;
    }

    /** Says what is still in the way. */
    private interface Obstacle {
        Optional<String> get() throws IOException, InterruptedException;
    }

    private void require(Obstacle obstacle, Startup startup) throws IOException, InterruptedException {
        Optional<String> left = await(obstacle, startup, START_LIMIT);
        if (left.isPresent()) {
            throw new Failure("after %d s %s. The logs are in %s"
                    .formatted(
                            START_LIMIT.toSeconds(), left.get(), node(0).log().getParent()));
        }
    }

    private Optional<String> await(Obstacle obstacle, Startup startup, Duration limit)
            throws IOException, InterruptedException {
        var deadline = new Deadline(limit);
        while (true) {
            startup.replaceExited();
            Optional<String> found = obstacle.get();
            if (startup.hasExited()) {
                forgetGone().forEach(startup::forget);
            }
            startup.requireAlive();
            if (found.isEmpty() || !deadline.pause()) {
                return found;
            }
        }
    }

    void save() throws IOException {
        Folders.makeDurable(dir);
        secrets.write(dir, plan.nodeOptions());
        new ClusterFile(
                        ClusterFile.FORMAT,
                        secrets.storefrontKey(),
                        secrets.operatorKey(),
                        secrets.tokenKey(),
                        secrets.clusterSecret(),
                        plan.paymentUrl(),
                        plan.warehouseUrl(),
                        plan.shopUrl(),
                        nodes().stream().map(Member::entry).toList(),
                        simulators().stream().map(Member::entry).toList(),
                        plan,
                        founded)
                .write(dir);
    }
}
