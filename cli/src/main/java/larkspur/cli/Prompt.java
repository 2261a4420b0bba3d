package larkspur.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.Console;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import org.jspecify.annotations.Nullable;

/** A question to whoever runs a command. */
final class Prompt {
    private Prompt() {}

    /** Fails unless the answer matches, in either case. */
    static void confirm(PrintWriter out, String question, String assent) throws IOException {
        String answer = ask(out, question);
        if (answer == null) {
            out.println();
            throw new Failure("nothing was done, since nobody answered. In a script, add --yes");
        }
        if (!answer.strip().matches("(?i)" + assent)) {
            throw new Failure("nothing was done");
        }
    }

    /** Asks only if somebody is at a terminal, so that a script never waits for an answer. */
    @SuppressWarnings("SystemConsoleNull") // Java 25 again has no console without a terminal.
    static boolean agreesAtTerminal(PrintWriter out, String question) throws IOException {
        Console console = System.console();
        String answer = console == null || !console.isTerminal() ? null : ask(out, question + " [y/N]");
        return answer != null && answer.strip().matches("(?i)y|yes");
    }

    private static @Nullable String ask(PrintWriter out, String question) throws IOException {
        out.printf("%s ", question).flush();
        return new BufferedReader(new InputStreamReader(System.in, UTF_8)).readLine();
    }
}
