package larkspur.node;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A setting of the whole cluster. Most are also options of {@code larkspur node}, which give their first values. The directory stores it under its flag, so never rename one. */
public enum ClusterOption {
    STOREFRONT_KEY("--storefront-key", true, settings -> keys(settings.keys().storefront())),
    OPERATOR_KEY("--operator-key", true, settings -> keys(settings.keys().operator())),
    TOKEN_KEY("--token-key", true, settings -> keys(settings.keys().token())),
    PAYMENT_URL("--payment-url", false, settings -> new RegionUrls(settings.paymentUrls()).text()),
    WAREHOUSE_URL("--warehouse-url", false, settings -> new RegionUrls(settings.warehouseUrls()).text()),
    BACKLOG_LIMIT("--backlog-limit", false, ClusterSettings::backlogLimit),
    RETRY_BUDGET("--retry-budget", false, ClusterSettings::retryBudget),
    KEY_WINDOW("--key-window", false, ClusterSettings::keyWindow),
    CALL_TIMEOUT("--call-timeout", false, ClusterSettings::callTimeout),
    REPAIR_AFTER("--repair-after", false, ClusterSettings::repairAfter),
    REQUIRE_FENCING_TOKEN("--require-fencing-token", false, ClusterSettings::requireFencingToken),
    ERASE_WITHIN("--erase-within", false, settings -> settings.privacy().eraseWithin()),
    ALLOWED_ORIGINS(
            "--allowed-origins",
            false,
            settings -> String.join(",", settings.privacy().allowedOrigins())),
    BACKUP("--backup", false, settings -> settings.backup().store().place()),
    BACKUP_ENDPOINT(
            "--backup-endpoint", false, settings -> settings.backup().store().endpoint()),
    BACKUP_REGION(
            "--backup-region", false, settings -> settings.backup().store().region()),
    BACKUP_ACCESS_KEY(
            "--backup-access-key", true, settings -> settings.backup().store().accessKey()),
    BACKUP_SECRET_KEY(
            "--backup-secret-key", true, settings -> settings.backup().store().secretKey()),
    BACKUP_KEEP("--backup-keep", false, settings -> settings.backup().keep()),
    BACKUP_WAIT("--backup-wait", false, settings -> settings.backup().waits()),
    ARCHIVE("--archive", false, settings -> settings.archive().store().place()),
    ARCHIVE_ENDPOINT(
            "--archive-endpoint", false, settings -> settings.archive().store().endpoint()),
    ARCHIVE_REGION(
            "--archive-region", false, settings -> settings.archive().store().region()),
    ARCHIVE_ACCESS_KEY(
            "--archive-access-key", true, settings -> settings.archive().store().accessKey()),
    ARCHIVE_SECRET_KEY(
            "--archive-secret-key", true, settings -> settings.archive().store().secretKey()),
    ARCHIVE_AFTER("--archive-after", false, settings -> settings.archive().age()),
    ARCHIVE_KEEPS_COPIES(
            "--archive-keeps-copies", false, settings -> settings.archive().keepsCopies()),
    FEED("--feed", false, settings -> settings.feed().brokers()),
    FEED_TOPIC("--feed-topic", false, settings -> settings.feed().topic()),
    FEED_PROPERTIES("--feed-properties", true, settings -> settings.feed().properties()),
    WAITING_LIMIT("--waiting-limit", false),
    FEED_SECRET("--feed-secret", true),
    OTLP_ENDPOINT("--otlp-endpoint", false),
    OTLP_HEADERS("--otlp-headers", true),
    STAFF_ISSUER("--staff-issuer", false),
    STAFF_AUDIENCE("--staff-audience", false),
    STAFF_JWKS("--staff-jwks", false),
    STAFF_NAME_CLAIM("--staff-name-claim", false);

    /** The options that together lead to one object store. */
    record Store(
            ClusterOption place,
            ClusterOption endpoint,
            ClusterOption region,
            ClusterOption accessKey,
            ClusterOption secretKey) {}

    static final Store BACKUP_STORE =
            new Store(BACKUP, BACKUP_ENDPOINT, BACKUP_REGION, BACKUP_ACCESS_KEY, BACKUP_SECRET_KEY);
    static final Store ARCHIVE_STORE =
            new Store(ARCHIVE, ARCHIVE_ENDPOINT, ARCHIVE_REGION, ARCHIVE_ACCESS_KEY, ARCHIVE_SECRET_KEY);

    static final List<ClusterOption> API_KEYS = List.of(STOREFRONT_KEY, OPERATOR_KEY, TOKEN_KEY);

    static final List<ClusterOption> STAFF = List.of(STAFF_ISSUER, STAFF_AUDIENCE, STAFF_JWKS, STAFF_NAME_CLAIM);

    /** The settings that decide who is let in, so that no node may go on with an old value. */
    static final List<ClusterOption> CREDENTIALS =
            Stream.concat(API_KEYS.stream(), STAFF.stream()).toList();

    static final List<ClusterOption> PROVIDER_LISTS = List.of(PAYMENT_URL, WAREHOUSE_URL);

    public final String flag;
    final boolean secret;

    @SuppressWarnings("ImmutableEnumChecker") // Each is a pure function.
    private final @Nullable Function<ClusterSettings, Object> value;

    /** For a setting that is no option, and is empty until an operator gives it a value. */
    ClusterOption(String flag, boolean secret) {
        this(flag, secret, null);
    }

    ClusterOption(String flag, boolean secret, @Nullable Function<ClusterSettings, Object> value) {
        this.flag = flag;
        this.secret = secret;
        this.value = value;
    }

    /** Whether a node can be started with it. */
    boolean isOption() {
        return value != null;
    }

    /** Its value as it is stored. Values that mean the same have one text. */
    public String textIn(ClusterSettings settings) {
        return value == null ? "" : value.apply(settings).toString();
    }

    static List<String> keysIn(String text) {
        return text.isEmpty() ? List.of() : List.of(text.split(" ", -1));
    }

    private static String keys(List<String> keys) {
        return String.join(" ", keys.stream().sorted().toList());
    }
}
