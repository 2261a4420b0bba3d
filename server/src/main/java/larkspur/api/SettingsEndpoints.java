package larkspur.api;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;

/** Shows and changes the cluster's settings. */
record SettingsEndpoints(Cluster cluster) {
    static final String PATH = "/v1/settings";

    /** Enough for a hundred origins, or a long list of keys. */
    private static final int MOST_CHARACTERS = 4096;

    Runnable read(Call call) {
        return () -> call.ok(this::write);
    }

    Runnable change(Call call) {
        Map<String, SettingsAccess.Value> current = cluster.settingsAccess().values();
        Map<String, String> texts = new LinkedHashMap<>();
        JsonInput in = call.json();
        in.document(
                JsonInput.Shape.requiring()
                        .allowing(current.keySet().toArray(String[]::new))
                        .refusingNull(),
                name -> texts.put(
                        name,
                        switch (requireNonNull(current.get(name))) {
                            case SettingsAccess.Count _ -> Long.toString(in.integer(0, JsonInput.MAX_SAFE_INTEGER));
                            case SettingsAccess.SecretFile _, SettingsAccess.File _ -> in.opaque();
                            case SettingsAccess.Flag _ -> Boolean.toString(in.flag());
                            case SettingsAccess.Text _, SettingsAccess.Secret _ -> in.line(MOST_CHARACTERS);
                        }));
        Consumer<Topology.Result> answer = result -> {
            switch (result) {
                case Topology.Done _ -> call.ok(this::write);
                case Topology.Refused(String reason) -> {
                    String[] nameAndCause = reason.split(" ", 2);
                    call.fail(
                            current.containsKey(nameAndCause[0])
                                    ? Problem.invalid(nameAndCause[0], nameAndCause[1])
                                    : Problem.invalid("body", "is refused: " + reason));
                }
                case Topology.Unconfirmed(List<Integer> nodes) -> call.fail(Problem.keysUnconfirmed(nodes));
                case Topology.Unrecorded _ -> call.fail(Problem.changeUnrecorded());
                case Topology.NoAnswer _ ->
                    call.fail(Problem.unavailable((texts.containsKey("backlog_limit")
                                    ? "The change may have been made, but the directory did not confirm it, or not every shard keeps to the new backlog_limit yet."
                                    : "The directory did not confirm the change, and may have made it.")
                            + " Send the request again."));
            }
        };
        SettingsAccess.Requester requester = new SettingsAccess.Requester(call.author(), call.isSecretHolders());
        return () -> cluster.settingsAccess().change(texts, requester, answer);
    }

    private void write(JsonGenerator json) {
        json.writeNumberProperty("number", cluster.settingsAccess().number());
        cluster.settingsAccess().values().forEach((name, value) -> {
            switch (value) {
                case SettingsAccess.Count(long number) -> json.writeNumberProperty(name, number);
                case SettingsAccess.Flag(boolean on) -> json.writeBooleanProperty(name, on);
                case SettingsAccess.Text(String text) -> Json.text(json, name, text);
                case SettingsAccess.File(String summary) -> Json.text(json, name, summary);
                case SettingsAccess.Secret _, SettingsAccess.SecretFile _ -> {}
            }
        });
    }
}
