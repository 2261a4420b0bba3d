package larkspur.load;

import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import larkspur.transport.Trust;
import larkspur.transport.Urls;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/**
 * A mixin that names a cluster, by the folder that {@code up} wrote or by addresses and keys. A flag wins over the folder,
 * and the folder over the environment. A command asks only for what it needs, and gets a {@link ParameterException} that
 * says what to pass if that is missing.
 */
public sealed class ClusterOptions permits SaleOptions {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(names = "--dir", paramLabel = "D", description = "The folder given to `up`.")
    private @Nullable Path dir;

    @Option(names = "--url", paramLabel = "URL", split = ",", description = "A node, instead of --dir. Repeatable.")
    private @Nullable List<String> urls;

    @Option(
            names = "--ca",
            paramLabel = "FILE",
            description = "The CA of https URLs. Default: D/tls/ca.pem, or the JDK's.")
    private @Nullable Path ca;

    @Option(names = "--operator-key", paramLabel = "KEY", description = "Or set LARKSPUR_OPERATOR_KEY.")
    private @Nullable String operatorKey;

    /** At least one. Like the other URLs here, each is a scheme, a host and a port, with no path. */
    public List<URI> nodes() {
        List<String> typed = urls != null
                ? urls
                : file().path("nodes")
                        .valueStream()
                        .map(node -> node.path("url").asString(""))
                        .toList();
        if (typed.isEmpty()) {
            throw refusal(
                    dir == null
                            ? "Name a cluster with --dir D, or with --url and its keys"
                            : dir.resolve("cluster.json") + " lists no nodes");
        }
        return typed.stream().map(this::url).toList();
    }

    public String operatorKey() {
        return key(operatorKey, "operator_key", "LARKSPUR_OPERATOR_KEY");
    }

    /** That of the folder, or else the value of the command's own option. */
    public String clusterSecret(@Nullable String flag) {
        return setting(dir == null ? flag : null, "cluster_secret", "LARKSPUR_CLUSTER_SECRET");
    }

    public Trust trust() {
        Path own = dir == null ? null : dir.resolve("tls/ca.pem");
        try {
            return Trust.of(ca == null && own != null && Files.exists(own) ? own : ca);
        } catch (IllegalArgumentException e) {
            throw refusal("--ca: " + e.getMessage());
        }
    }

    /** The one that {@code --dir} names, or the working one. */
    Path folder() {
        return Objects.requireNonNullElse(dir, Path.of(""));
    }

    /** A file shared with nodes lists several keys while one is being replaced. */
    public static String firstOf(String keys) {
        return keys.split(",", 2)[0].strip();
    }

    String key(@Nullable String flag, String field, String variable) {
        String key = firstOf(setting(flag, field, variable));
        if (!key.matches("[!-~]+")) {
            throw refusal("The " + field.replace('_', ' ') + " holds a space or a character that no key has");
        }
        return key;
    }

    String setting(@Nullable String flag, String field, String variable) {
        String value = flag != null
                ? flag
                : file().path(field).asString(System.getenv().getOrDefault(variable, ""));
        if (value.isBlank()) {
            throw refusal("Missing --%s: pass it, set %s, or use --dir with a cluster.json that has %s"
                    .formatted(field.replace('_', '-'), variable, field));
        }
        return value.strip();
    }

    private JsonNode file() {
        if (dir == null) {
            return MissingNode.getInstance();
        }
        Path file = dir.resolve("cluster.json");
        if (!Files.exists(file)) {
            throw refusal("No cluster in %s: it has no cluster.json. Start one with `larkspur up --dir %s`"
                    .formatted(dir, dir));
        }
        if (!Files.isReadable(file) || Files.isDirectory(file)) {
            throw refusal("Can't read " + file + ": only the user who ran `up` may");
        }
        try {
            return JsonMapper.shared().readTree(file);
        } catch (JacksonException e) {
            // The parser's own message may quote a key.
            throw refusal(file + " is not valid JSON"
                    + (e.getLocation() == null
                            ? ""
                            : ", at line " + e.getLocation().getLineNr()));
        }
    }

    URI url(String typed) {
        String text = typed.strip();
        try {
            URI url = new URI(text.contains("://") ? text : (ca == null ? "http://" : "https://") + text)
                    .parseServerAuthority();
            if (Urls.isHttp(url) && url.getPath().matches("/*")) {
                return new URI(
                        Urls.hasTls(url) ? "https" : "http", null, url.getHost(), Urls.port(url), null, null, null);
            }
            throw new URISyntaxException(text, "Expected http, a host and a port");
        } catch (URISyntaxException _) {
            throw refusal("'" + typed + "' is not an address like http://127.0.0.1:8080");
        }
    }

    private ParameterException refusal(String message) {
        return new ParameterException(command.commandLine(), message);
    }
}
