package larkspur.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;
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
                    "As in backlog-limit=9000000. An empty value, as in allowed-origins=, clears a list. The value - is read from a line of standard input, which keeps a key off the command line. feed-properties and staff-jwks name a file.")
    private List<String> changes = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Map<String, String> texts = texts();
        Api api = useSecret ? operator.apiBySecret(secret) : operator.api();
        JsonNode settings = changes.isEmpty() ? api.get(PATH) : send(api, texts);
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
        for (int place = 1; place <= changes.size(); place++) {
            String[] change = changes.get(place - 1).split("=", 2);
            String name = fieldOf(change[0]);
            // A key in base 64 may end with an equals sign.
            if (change.length < 2 || !name.matches("[a-z_]{1,24}")) {
                throw operator.refusal(
                        "word %d is not like NAME=VALUE. It is not shown, as it may be a key: write a list with no spaces"
                                .formatted(place));
            }
            if (texts.containsKey(name)) {
                throw operator.refusal(change[0] + " is given twice. Write a list as one value, with commas");
            }
            String text = change[1].equals("-") ? input.readLine() : change[1];
            if (text == null) {
                throw operator.refusal("standard input has no line for " + change[0]);
            }
            texts.put(
                    name, name.matches("feed_properties|staff_jwks") && !text.isEmpty() ? contentOf(name, text) : text);
        }
        return texts;
    }

    private String contentOf(String name, String file) throws IOException {
        String content = Files.readString(Typed.path(file));
        // A timer whose download has failed would otherwise shut all staff out.
        if (name.equals("staff_jwks") && content.replace("\uFEFF", "").isBlank()) {
            throw operator.refusal(file + " is empty. To shut all staff out, give staff-jwks= with no file");
        }
        return content;
    }

    private JsonNode send(Api api, Map<String, String> texts) throws InterruptedException {
        try {
            return change(api, texts);
        } catch (TypeConversionException e) {
            throw operator.refusal(String.valueOf(e.getMessage()));
        }
    }

    /** The present values tell each setting's type. The node refuses a value that is not of it. */
    static JsonNode change(Api api, Map<String, String> texts) throws InterruptedException {
        JsonNode current = api.get(PATH);
        ObjectNode body = Json.MAPPER.createObjectNode();
        texts.forEach((given, text) -> {
            String name = fieldOf(given);
            if (current.path(name).isNumber()) {
                body.put(name, Typed.number(text));
            } else if (current.path(name).isBoolean() && text.strip().matches("(?i)true|false")) {
                body.put(name, Boolean.parseBoolean(text.strip()));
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
