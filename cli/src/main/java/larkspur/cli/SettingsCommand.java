package larkspur.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(name = "settings", description = "Show the cluster's settings, or change some on every node with no restart.")
final class SettingsCommand implements Callable<Integer> {
    private static final String PATH = "/v1/settings";

    @Mixin
    private OperatorOptions operator;

    @Parameters(
            paramLabel = "NAME=VALUE",
            description =
                    "As in backlog-limit=9000000. An empty value, as in allowed-origins=, clears a list. The value - is read from a line of standard input, which keeps a key off the command line. feed-properties names a file.")
    private Map<String, String> changes = new LinkedHashMap<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Api api = operator.api();
        JsonNode current = api.get(PATH);
        JsonNode settings =
                changes.isEmpty() ? current : api.patch(PATH, bodyOver(current).toString());
        operator.print(settings, out -> {
            Table table = new Table("SETTING", "VALUE");
            settings.forEachEntry((name, value) -> table.add(name.replace('_', '-'), value));
            table.print(out);
        });
        return ExitCode.OK;
    }

    /** The present values tell each setting's type. The node refuses a value that is not of it. */
    private ObjectNode bodyOver(JsonNode current) throws IOException {
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        ObjectNode body = Json.MAPPER.createObjectNode();
        for (var change : changes.entrySet()) {
            String name = change.getKey().replace('-', '_');
            String text = change.getValue().equals("-") ? input.readLine() : change.getValue();
            if (text == null) {
                throw operator.refusal("standard input has no line for " + change.getKey());
            } else if (name.equals("feed_properties") && !text.isEmpty()) {
                body.put(name, Files.readString(Typed.path(text)));
            } else if (current.path(name).isNumber()) {
                body.put(name, Typed.number(text));
            } else if (current.path(name).isBoolean() && text.matches("true|false")) {
                body.put(name, Boolean.parseBoolean(text));
            } else {
                body.put(name, text);
            }
        }
        return body;
    }
}
