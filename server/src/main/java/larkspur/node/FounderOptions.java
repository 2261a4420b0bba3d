package larkspur.node;

import static java.util.Objects.requireNonNullElse;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import larkspur.api.Keys;
import larkspur.archive.ArchiveSettings;
import larkspur.backup.BackupSettings;
import larkspur.feed.FeedSettings;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe the whole cluster. Its founders are given them. A node that joins needs none. */
final class FounderOptions {
    /** Not a space alone, which would turn a passphrase into several short keys. */
    static final String COMMA = "\\s*,\\s*";

    private static final Pattern PLACEMENT = Pattern.compile("(\\w+)=(\\d{1,9}(?:\\+\\d{1,9})*)");

    @Option(names = "--id", paramLabel = "N", description = "A founder's place in --nodes, from 0.")
    @Nullable
    Integer id;

    @Option(
            names = "--nodes",
            split = NodeCommand.LIST,
            splitSynopsisLabel = ",",
            paramLabel = "URL",
            description =
                    "The API of every founder, in the same order on each, for the life of the data. A founder binds the port of its own.")
    @Nullable
    List<URI> nodes;

    @Option(
            names = "--peers",
            split = NodeCommand.LIST,
            splitSynopsisLabel = ",",
            paramLabel = "HOST:PORT",
            description =
                    "Where the founders are reached by other nodes (default: each one's host, 100 ports above its API).")
    @Nullable
    List<String> peers;

    @Option(
            names = "--shards",
            defaultValue = "" + ClusterSettings.DEFAULT_SHARDS,
            paramLabel = "N",
            description =
                    "How many the cluster begins with. Keep it the same on every founder, also after splits (default: ${DEFAULT-VALUE}).")
    int shards;

    @Option(
            names = "--service-nodes",
            split = NodeCommand.LIST,
            splitSynopsisLabel = ",",
            paramLabel = "SERVICE=N+N+N",
            description = "Confine intake, payment, stock or shipping to these nodes, as in payment=3+4+5.")
    List<String> serviceNodes = List.of();

    @Option(
            names = "--payment-url",
            split = NodeCommand.LIST,
            splitSynopsisLabel = ",",
            paramLabel = "URL",
            description =
                    "The payment provider, or its regions in order. Last, as former:URL, any that get no new orders.")
    @Nullable
    List<URI> paymentUrls;

    @Option(
            names = "--warehouse-url",
            split = NodeCommand.LIST,
            splitSynopsisLabel = ",",
            paramLabel = "URL",
            description = "The warehouse, or its regions, likewise.")
    @Nullable
    List<URI> warehouseUrls;

    @Option(
            names = "--storefront-key",
            split = COMMA,
            splitSynopsisLabel = ",",
            paramLabel = "KEY",
            description = "Places, reads, cancels and refunds orders. While a key is being replaced, give both.")
    @Nullable
    List<String> storefrontKeys;

    @Option(
            names = "--operator-key",
            split = COMMA,
            splitSynopsisLabel = ",",
            paramLabel = "KEY",
            description = "Does everything but place orders, and can change the other keys.")
    @Nullable
    List<String> operatorKeys;

    @Option(
            names = "--token-key",
            split = COMMA,
            splitSynopsisLabel = ",",
            paramLabel = "KEY",
            description = "What the storefront signs customers' tokens with (default: no token is accepted).")
    List<String> tokenKeys = List.of();

    @Option(
            names = "--backlog-limit",
            defaultValue = "5000000",
            paramLabel = "N",
            description =
                    "Unsettled orders in the cluster, past which new ones are refused (default: ${DEFAULT-VALUE}).")
    long backlogLimit;

    @Option(
            names = "--retry-budget",
            defaultValue = ClusterSettings.DEFAULT_RETRY_BUDGET,
            paramLabel = "TIME",
            description = "How long a step may fail before its order is stuck (default: ${DEFAULT-VALUE}).")
    Duration retryBudget;

    @Option(
            names = "--key-window",
            converter = Retention.class,
            defaultValue = "24h",
            paramLabel = "TIME",
            description =
                    "How long an idempotency key is remembered at least, once its order is archived and as old as --archive-after (default: ${DEFAULT-VALUE}).")
    Duration keyWindow;

    @Option(
            names = "--call-timeout",
            defaultValue = "10s",
            paramLabel = "TIME",
            description = "How long a call to a provider may take (default: ${DEFAULT-VALUE}).")
    Duration callTimeout;

    @Option(
            names = "--repair-after",
            defaultValue = "60s",
            paramLabel = "TIME",
            description =
                    "How long a node may be silent before its replicas are rebuilt on others (default: ${DEFAULT-VALUE}).")
    Duration repairAfter;

    // With it, a try that a proxy has held up can't make an order after a later try was refused.
    // It is off because it refuses every storefront that sends no token. Turn it on once they all do,
    // as the Java client does. See journal/refusals-that-stand.md.
    @Option(
            names = "--require-fencing-token",
            description = "Refuse an order that has no Fencing-Token, which makes late tries safe behind a proxy.")
    boolean requireFencingToken;

    @Option(
            names = "--erase-within",
            converter = Retention.class,
            defaultValue = "24h",
            paramLabel = "TIME",
            description =
                    "How soon an erased customer's data leaves the nodes' files and the archive. Each node rewrites its files twice in this time (default: ${DEFAULT-VALUE}).")
    Duration eraseWithin;

    @Option(
            names = "--allowed-origins",
            split = COMMA,
            splitSynopsisLabel = ",",
            paramLabel = "ORIGIN",
            description =
                    "Sites, such as https://shop.example.com, whose pages may read orders with a customer's token (default: none).")
    List<String> allowedOrigins = new ArrayList<>();

    int id() {
        return needed("--id", id);
    }

    ClusterSettings cluster(BackupSettings backup, ArchiveSettings archive, FeedSettings feed) {
        List<URI> urls = needed("--nodes", nodes);
        return new ClusterSettings(
                urls,
                peers == null
                        ? urls.stream()
                                .map(node -> NodeSettings.defaultPeer("--nodes", node))
                                .toList()
                        : peers,
                shards,
                placements(serviceNodes),
                needed("--payment-url", paymentUrls),
                needed("--warehouse-url", warehouseUrls),
                new Keys(needed("--storefront-key", storefrontKeys), needed("--operator-key", operatorKeys), tokenKeys),
                backlogLimit,
                retryBudget,
                keyWindow,
                callTimeout,
                repairAfter,
                requireFencingToken,
                backup,
                archive,
                feed,
                new PrivacySettings(eraseWithin, allowedOrigins));
    }

    /** The settings of a node that joins: a member's, with the keys, limits and times that it was given itself. */
    ClusterSettings over(
            ClusterSettings members,
            Set<ClusterOption> given,
            BackupSettings backup,
            ArchiveSettings archive,
            FeedSettings feed) {
        return new ClusterSettings(
                members.nodes(),
                members.peers(),
                members.shards(),
                members.serviceNodes(),
                members.paymentUrls(),
                members.warehouseUrls(),
                new Keys(
                        requireNonNullElse(storefrontKeys, members.keys().storefront()),
                        requireNonNullElse(operatorKeys, members.keys().operator()),
                        given.contains(ClusterOption.TOKEN_KEY)
                                ? tokenKeys
                                : members.keys().token()),
                given.contains(ClusterOption.BACKLOG_LIMIT) ? backlogLimit : members.backlogLimit(),
                given.contains(ClusterOption.RETRY_BUDGET) ? retryBudget : members.retryBudget(),
                given.contains(ClusterOption.KEY_WINDOW) ? keyWindow : members.keyWindow(),
                given.contains(ClusterOption.CALL_TIMEOUT) ? callTimeout : members.callTimeout(),
                given.contains(ClusterOption.REPAIR_AFTER) ? repairAfter : members.repairAfter(),
                given.contains(ClusterOption.REQUIRE_FENCING_TOKEN)
                        ? requireFencingToken
                        : members.requireFencingToken(),
                hasAny(given, ClusterOption.BACKUP) ? backup : members.backup(),
                hasAny(given, ClusterOption.ARCHIVE) ? archive : members.archive(),
                hasAny(given, ClusterOption.FEED) ? feed : members.feed(),
                new PrivacySettings(
                        given.contains(ClusterOption.ERASE_WITHIN)
                                ? eraseWithin
                                : members.privacy().eraseWithin(),
                        given.contains(ClusterOption.ALLOWED_ORIGINS)
                                ? allowedOrigins
                                : members.privacy().allowedOrigins()));
    }

    /** Whether that option was given, or another whose flag begins with its own. */
    private static boolean hasAny(Set<ClusterOption> given, ClusterOption family) {
        return given.stream().anyMatch(option -> option.flag.startsWith(family.flag));
    }

    /** The flags of the cluster's shape and addresses whose values here are not those. They may not have been given at all. */
    List<String> unlike(ClusterSettings cluster) {
        return Stream.of(
                        Map.entry("--nodes", cluster.nodes().equals(nodes)),
                        Map.entry("--peers", cluster.peers().equals(peers)),
                        Map.entry("--shards", cluster.shards() == shards),
                        Map.entry("--service-nodes", cluster.serviceNodes().equals(placements(serviceNodes))),
                        Map.entry("--payment-url", cluster.paymentUrls().equals(paymentUrls)),
                        Map.entry("--warehouse-url", cluster.warehouseUrls().equals(warehouseUrls)))
                .filter(same -> !same.getValue())
                .map(Map.Entry::getKey)
                .toList();
    }

    private static <T> T needed(String option, @Nullable T value) {
        if (value == null) {
            throw new IllegalArgumentException(
                    "Missing required option: '" + option + "' (or --join, to enter a running cluster)");
        }
        return value;
    }

    static Map<String, List<Integer>> placements(List<String> serviceNodes) {
        Map<String, List<Integer>> placements = new HashMap<>();
        for (String text : serviceNodes) {
            var match = PLACEMENT.matcher(text);
            if (!match.matches()) {
                throw new IllegalArgumentException("--service-nodes: '" + text + "' is not like payment=3+4+5");
            }
            var numbers = Pattern.compile("\\+").splitAsStream(match.group(2)).map(Integer::valueOf);
            if (placements.put(match.group(1), numbers.toList()) != null) {
                throw new IllegalArgumentException("--service-nodes names " + match.group(1) + " twice");
            }
        }
        return placements;
    }
}
