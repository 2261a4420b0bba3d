package larkspur.node;

import static larkspur.node.ClusterOption.BACKLOG_LIMIT;
import static larkspur.node.ClusterOption.BACKUP_KEEP;
import static larkspur.node.ClusterOption.BACKUP_WAIT;
import static larkspur.node.ClusterOption.CALL_TIMEOUT;
import static larkspur.node.ClusterOption.KEY_WINDOW;
import static larkspur.node.ClusterOption.OPERATOR_KEY;
import static larkspur.node.ClusterOption.REPAIR_AFTER;
import static larkspur.node.ClusterOption.REQUIRE_FENCING_TOKEN;
import static larkspur.node.ClusterOption.RETRY_BUDGET;
import static larkspur.node.ClusterOption.STOREFRONT_KEY;
import static larkspur.node.ClusterOption.TOKEN_KEY;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import larkspur.api.Keys;
import larkspur.api.StaffSettings;
import larkspur.archive.StoreAddress;
import larkspur.feed.FeedSettings;
import larkspur.feed.ProducerSettings;
import larkspur.intake.feed.FeedMode;
import larkspur.platform.Durations;
import larkspur.platform.Feature;
import larkspur.tracing.Collector;

/**
 * Turns an operator's values into the cluster's next settings. They must pass the same checks as a starting node's options.
 *
 * @param asFounder whether the caller has the cluster's secret
 * @param text each option's new value, or its present one
 * @param isGiven whether the request names the option
 */
record SettingsParser(
        NodeSettings own,
        LiveSettings live,
        boolean asFounder,
        Function<ClusterOption, String> text,
        Predicate<ClusterOption> isGiven) {
    /** Too many to guess over a network, even if they are only hexadecimal digits. */
    private static final int SHORTEST_NEW_KEY = 16;

    private static final Set<ClusterOption> RETENTIONS =
            Set.of(KEY_WINDOW, BACKUP_KEEP, ClusterOption.ARCHIVE_AFTER, ClusterOption.ERASE_WITHIN);

    /** Throws {@link IllegalArgumentException}, whose message begins with the option at fault if there is one. */
    ClusterSettings parse() {
        Function<ClusterOption, List<String>> keys =
                option -> !isChanged(option) || text.apply(option).isEmpty()
                        ? ClusterOption.keysIn(text.apply(option))
                        : List.of(text.apply(option).split(FounderOptions.COMMA, -1));
        Function<ClusterOption, Duration> time = option -> {
            Checks.require(
                    !RETENTIONS.contains(option) || !Durations.lacksClearUnit(text.apply(option)),
                    "%s %s",
                    option.flag,
                    Retention.NEEDS_UNIT);
            try {
                return Durations.parse(text.apply(option));
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException(
                        option.flag + " must be a duration, like 500ms, 60s, 5m or 1h30m", e);
            }
        };
        ClusterSettings fixed = own.cluster();
        ClusterSettings next = new ClusterSettings(
                fixed.nodes(),
                fixed.peers(),
                fixed.shards(),
                fixed.serviceNodes(),
                regions(ClusterOption.PAYMENT_URL),
                regions(ClusterOption.WAREHOUSE_URL),
                new Keys(keys.apply(STOREFRONT_KEY), keys.apply(OPERATOR_KEY), keys.apply(TOKEN_KEY)),
                Long.parseLong(text.apply(BACKLOG_LIMIT)),
                time.apply(RETRY_BUDGET),
                time.apply(KEY_WINDOW),
                time.apply(CALL_TIMEOUT),
                time.apply(REPAIR_AFTER),
                Boolean.parseBoolean(text.apply(REQUIRE_FENCING_TOKEN)),
                BackupOptions.checked(
                        store(ClusterOption.BACKUP_STORE),
                        time.apply(BACKUP_KEEP),
                        Boolean.parseBoolean(text.apply(BACKUP_WAIT))),
                ArchiveOptions.checked(
                        store(ClusterOption.ARCHIVE_STORE),
                        time.apply(ClusterOption.ARCHIVE_AFTER),
                        Boolean.parseBoolean(text.apply(ClusterOption.ARCHIVE_KEEPS_COPIES))),
                feed(),
                new PrivacySettings(
                        time.apply(ClusterOption.ERASE_WITHIN),
                        List.of(text.apply(ClusterOption.ALLOWED_ORIGINS).split(",", -1))));
        NodeSettings.requireOtherThanKeys(own.clusterSecret(), next.keys());
        requireNewKeysLong(STOREFRONT_KEY, next.keys().storefront());
        requireNewKeysLong(OPERATOR_KEY, next.keys().operator());
        requireNewAtLeast(CALL_TIMEOUT, next.callTimeout(), Duration.ofMillis(100), "no provider would answer in time");
        requireNewAtLeast(REPAIR_AFTER, next.repairAfter(), Duration.ofSeconds(2), "sound nodes would count as lost");
        return next;
    }

    private void requireNewAtLeast(ClusterOption option, Duration value, Duration least, String otherwise) {
        Checks.require(
                !isChanged(option) || value.compareTo(least) >= 0,
                "%s must be at least %s, or %s",
                option.flag,
                Durations.text(least),
                otherwise);
    }

    /** A short key that the cluster was started with may stay, so that its callers can move to a new one. */
    private void requireNewKeysLong(ClusterOption option, List<String> keys) {
        List<String> present = ClusterOption.keysIn(live.text(option));
        Checks.require(
                keys.stream().allMatch(key -> key.length() >= SHORTEST_NEW_KEY || present.contains(key)),
                "%s must have at least %d characters; `openssl rand -hex 24` makes one",
                option.flag,
                SHORTEST_NEW_KEY);
    }

    private List<URI> regions(ClusterOption option) {
        Checks.require(
                asFounder || !isChanged(option),
                "%s changes only with the cluster's secret, since the nodes send the provider's key to the new address."
                        + " Use `larkspur settings` with use-cluster-secret",
                option.flag);
        return RegionUrls.parse(option.flag, text.apply(option)).entries();
    }

    private FeedSettings feed() {
        Checks.require(
                asFounder
                        || !isChanged(ClusterOption.FEED_PROPERTIES)
                        || !ProducerSettings.hasConfigProviders(text.apply(ClusterOption.FEED_PROPERTIES)),
                "--feed-properties may name config.providers only if the change is made with the cluster's secret, since those can read any file of a node");
        FeedSettings feed = FeedOptions.checked(
                text.apply(ClusterOption.FEED),
                text.apply(ClusterOption.FEED_TOPIC),
                text.apply(ClusterOption.FEED_PROPERTIES),
                text.apply(ClusterOption.FEED_SECRET));
        if (feed.mode() == FeedMode.ON
                && !feed.isWebhook()
                && feed.properties().contains("sasl.")
                && !List.of(live.feed().brokers().split(","))
                        .containsAll(List.of(feed.brokers().split(",")))) {
            requireGivenAnew(ClusterOption.FEED_PROPERTIES, ClusterOption.FEED);
        }
        return feed;
    }

    /** Every setting's value as it is stored. It throws as {@link #parse} does. */
    Map<ClusterOption, String> storedTexts(ClusterSettings next, int clusterVersion) {
        Map<ClusterOption, String> stored = new EnumMap<>(ClusterOption.class);
        Stream.of(ClusterOption.values()).forEach(option -> stored.put(option, option.textIn(next)));
        StaffSettings staff = StaffSettings.checked(
                text.apply(ClusterOption.STAFF_ISSUER),
                text.apply(ClusterOption.STAFF_AUDIENCE),
                text.apply(ClusterOption.STAFF_JWKS),
                text.apply(ClusterOption.STAFF_NAME_CLAIM));
        Collector collector = collector();
        stored.put(ClusterOption.OTLP_ENDPOINT, collector.endpoint());
        stored.put(ClusterOption.OTLP_HEADERS, collector.headers());
        requireVersion(stored, ClusterOption.OTLP_ENDPOINT, Feature.TRACES, clusterVersion);
        stored.put(ClusterOption.WAITING_LIMIT, text.apply(ClusterOption.WAITING_LIMIT));
        requireVersion(stored, ClusterOption.WAITING_LIMIT, Feature.WAITS, clusterVersion);
        stored.put(ClusterOption.FEED_SECRET, next.feed().secrets());
        stored.put(ClusterOption.STAFF_ISSUER, staff.issuer());
        stored.put(ClusterOption.STAFF_AUDIENCE, staff.audience());
        stored.put(ClusterOption.STAFF_JWKS, staff.jwks());
        stored.put(ClusterOption.STAFF_NAME_CLAIM, staff.nameClaim());
        requireVersion(stored, ClusterOption.FEED_SECRET, Feature.WEBHOOKS, clusterVersion);
        ClusterOption.STAFF.forEach(option -> requireVersion(stored, option, Feature.NAMED_STAFF, clusterVersion));
        return stored;
    }

    /** Spans hold no secret, so only headers need TLS. */
    private Collector collector() {
        String endpoint = text.apply(ClusterOption.OTLP_ENDPOINT);
        if (endpoint.isEmpty() || endpoint.equals("off")) {
            return Collector.NONE;
        }
        Collector collector = new Collector(endpoint, text.apply(ClusterOption.OTLP_HEADERS));
        URI url = collector.headersByName().isEmpty()
                ? Checks.url("--otlp-endpoint", endpoint)
                : Checks.privateUrl("--otlp-endpoint", endpoint);
        Checks.require(url.getRawQuery() == null, "--otlp-endpoint may have no query");
        if (!collector.headersByName().isEmpty()
                && !collector.endpoint().equals(live.text(ClusterOption.OTLP_ENDPOINT))) {
            requireGivenAnew(ClusterOption.OTLP_HEADERS, ClusterOption.OTLP_ENDPOINT);
        }
        return collector;
    }

    /** A stored secret that no request can read must not be sent to an address that a request has chosen. */
    private void requireGivenAnew(ClusterOption secret, ClusterOption address) {
        Checks.require(
                isGiven.test(secret),
                "%s must be given along with a new %s and may be empty, since the stored value was meant for the former address",
                secret.flag,
                address.flag);
    }

    /** A restore to before a raise keeps the later settings. Those may stay and change, or they would block every other change. */
    private void requireVersion(
            Map<ClusterOption, String> stored, ClusterOption option, Feature feature, int clusterVersion) {
        Checks.require(
                "".equals(stored.get(option)) || !live.text(option).isEmpty() || feature.isOnAt(clusterVersion),
                "%s needs cluster version %d. Upgrade every node, and raise the version first",
                option.flag,
                feature.firstVersion());
    }

    /** A bucket's other settings go when the store leaves it for a folder. */
    private StoreAddress store(ClusterOption.Store options) {
        String flag = options.place().flag;
        String place = text.apply(options.place());
        boolean isBucket = place.contains("://");
        Stream.of(options.endpoint(), options.region(), options.accessKey(), options.secretKey())
                .filter(option -> !text.apply(option).isEmpty() && isChanged(option))
                .forEach(option -> Checks.require(isBucket, "%s needs %s s3://BUCKET/PREFIX", option.flag, flag));
        if (place.isEmpty() || place.equals("off")) {
            return StoreAddress.NONE;
        }
        Checks.require(
                isBucket || Path.of(place).isAbsolute(),
                "%s must be an absolute path, s3://BUCKET/PREFIX or off",
                flag);
        Function<ClusterOption, Optional<String>> given =
                option -> Optional.of(text.apply(option)).filter(value -> !value.isEmpty());
        StoreFlags flags = new StoreFlags(
                flag,
                given.apply(options.endpoint()).map(URI::create).orElse(null),
                given.apply(options.region()).orElse(StoreFlags.DEFAULT_REGION),
                text.apply(options.accessKey()),
                text.apply(options.secretKey()));
        // A place that another node has accepted must not make this one refuse every other change.
        return isChanged(options.place()) ? flags.addressNotUnder(own.dataDir(), place) : flags.addressOf(place);
    }

    private boolean isChanged(ClusterOption option) {
        return !text.apply(option).equals(live.text(option));
    }
}
