package larkspur.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.function.Consumer;
import larkspur.load.ClusterOptions;
import larkspur.platform.ClusterSecret;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

/** What the operator's commands share: a cluster to ask, and two forms of answer. */
final class OperatorOptions {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Mixin
    private ClusterOptions cluster;

    @Option(names = "--json", description = "Print the result as one line of JSON.")
    private boolean json;

    Api api() {
        return new Api(cluster.nodes(), cluster.operatorKey(), cluster.trust());
    }

    /** It reaches only the settings, and needs no operator key. */
    Api apiBySecret(@Nullable String secret) {
        return new Api(
                cluster.nodes(), ClusterSecret.of(cluster.clusterSecret(secret)).settingsKey(), cluster.trust());
    }

    /** Standard output gets the result and nothing else. */
    void print(JsonNode result, Consumer<PrintWriter> forPeople) {
        PrintWriter out = command.commandLine().getOut();
        if (json) {
            out.println(result);
        } else {
            forPeople.accept(out);
        }
    }

    /** For a part of the result that must show before the rest is known. */
    void printForPeople(Consumer<PrintWriter> part) {
        if (!json) {
            part.accept(command.commandLine().getOut());
        }
    }

    /** For previews, questions and progress. */
    PrintWriter aside() {
        return command.commandLine().getErr();
    }

    /** Fails unless the answer matches, in either case. */
    void confirm(String question, String assent) throws IOException {
        Prompt.confirm(aside(), question, assent);
    }

    ParameterException refusal(String message) {
        return new ParameterException(command.commandLine(), message);
    }
}
