package larkspur.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(name = "settings", description = "Show the cluster's settings, or change some on every node with no restart.")
final class SettingsCommand implements Callable<Integer> {
    static final String PATH = "/v1/settings";

    @Mixin
    private OperatorOptions operator;

    @Option(
            names = "--use-cluster-secret",
            description = "Get in by the cluster's secret, as when the operator key is lost.")
    private boolean useSecret;

    @Option(
            names = "--cluster-secret",
            paramLabel = "KEY",
            description = "Without --dir. Or set LARKSPUR_CLUSTER_SECRET.")
    private @Nullable String secret;

    @Parameters(
            paramLabel = "NAME=VALUE",
            description =
                    "As in backlog-limit=9000000. An empty value, as in allowed-origins=, clears a list. The value - is read from a line of standard input, which keeps a key off the command line. feed-properties names a file.")
    private Map<String, String> changes = new LinkedHashMap<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Api api = useSecret ? operator.apiBySecret(secret) : operator.api();
        JsonNode settings = changes.isEmpty() ? api.get(PATH) : change(api, texts());
        operator.print(settings, out -> {
            Table table = new Table("SETTING", "VALUE");
            settings.forEachEntry((name, value) -> table.add(name.replace('_', '-'), value));
            table.print(out);
        });
        return ExitCode.OK;
    }

    private Map<String, String> texts() throws IOException {
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        Map<String, String> texts = new LinkedHashMap<>();
        for (var change : changes.entrySet()) {
            String name = fieldOf(change.getKey());
            String text = change.getValue().equals("-") ? input.readLine() : change.getValue();
            if (text == null) {
                throw operator.refusal("standard input has no line for " + change.getKey());
            }
            texts.put(
                    name,
                    name.equals("feed_properties") && !text.isEmpty() ? Files.readString(Typed.path(text)) : text);
        }
        return texts;
    }

    /** The present values tell each setting's type. The node refuses a value that is not of it. */
    static JsonNode change(Api api, Map<String, String> texts) throws InterruptedException {
        JsonNode current = api.get(PATH);
        ObjectNode body = Json.MAPPER.createObjectNode();
        texts.forEach((given, text) -> {
            String name = fieldOf(given);
            if (current.path(name).isNumber()) {
                body.put(name, Typed.number(text));
            } else if (current.path(name).isBoolean() && text.matches("true|false")) {
                body.put(name, Boolean.parseBoolean(text));
            } else {
                body.put(name, text);
            }
        });
        return api.patch(PATH, body.toString());
    }

    private static String fieldOf(String nameOrFlag) {
        return nameOrFlag.replaceFirst("^--", "").replace('-', '_');
    }
}
