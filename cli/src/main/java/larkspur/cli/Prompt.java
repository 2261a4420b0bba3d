package larkspur.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;

/** A question to whoever runs a command. */
final class Prompt {
    private Prompt() {}

    /** Fails unless the answer matches, in either case. */
    static void confirm(PrintWriter out, String question, String assent) throws IOException {
        out.printf("%s ", question).flush();
        String answer = new BufferedReader(new InputStreamReader(System.in, UTF_8)).readLine();
        if (answer == null) {
            out.println();
            throw new Failure("nothing was done, since nobody answered. In a script, add --yes");
        }
        if (!answer.strip().matches("(?i)" + assent)) {
            throw new Failure("nothing was done");
        }
    }
}
