package larkspur.cli;

import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Reports a mistake in the options in one line. That line goes into a service's log, so it must not quote a secret. */
final class UsageErrors {
    private UsageErrors() {}

    static int report(ParameterException e) {
        CommandLine command = e.getCommandLine();
        String name = command.getCommandSpec().qualifiedName();
        if (!command.getSubcommands().isEmpty() && Objects.equals(e.getMessage(), "Missing required subcommand")) {
            command.usage(command.getErr());
        } else if (e instanceof UnmatchedArgumentException unmatched
                && !unmatched.getSuggestions().isEmpty()) {
            command.getErr()
                    .printf(
                            "%s: %s. Did you mean %s?%n",
                            name, cause(e), unmatched.getSuggestions().getFirst());
        } else {
            command.getErr().printf("%s: %s (see `%s --help`)%n", name, cause(e), name);
        }
        return ExitCode.USAGE;
    }

    private static String cause(ParameterException e) {
        if (e instanceof UnmatchedArgumentException unmatched
                && !unmatched.getUnmatched().isEmpty()) {
            String word = unmatched.getUnmatched().getFirst();
            if (word.startsWith("-")) {
                return "Unknown option: '" + word.split("[=\\s]", 2)[0] + "'";
            }
            if (e.getCommandLine().getCommandSpec().options().stream()
                    .anyMatch(option -> option.paramLabel().equals("KEY")
                            && !option.originalStringValues().isEmpty())) {
                return "A word belongs to no option. It is not shown, as it may be a key: write a list with no spaces";
            }
        }
        return String.valueOf(e.getMessage())
                .replaceAll("(--[\\w-]*(?:key|secret))=.*", "$1=...'")
                .replaceAll("://[^/]*@", "://...@");
    }
}
