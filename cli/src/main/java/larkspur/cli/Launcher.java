package larkspur.cli;

import java.io.File;
import java.util.List;
import java.util.stream.Stream;

/** Runs other {@code larkspur} commands through the script that ran this one, and so from the same build. */
final class Launcher {
    private Launcher() {}

    static List<String> command(List<String> arguments) {
        String script = System.getProperty("larkspur.launcher");
        if (script == null) {
            throw new Failure("start this command through the larkspur script, which it needs to start others");
        }
        return Stream.concat(Stream.of(script), arguments.stream()).toList();
    }

    static ProcessBuilder larkspur(String... arguments) {
        return detached(command(List.of(arguments)));
    }

    /** Out of the terminal's reach: neither Ctrl-C nor closing it ends the process. Both tools keep the pid. */
    static ProcessBuilder detached(List<String> command) {
        String tool = System.getProperty("os.name").equals("Linux") ? "setsid" : "nohup";
        var builder = new ProcessBuilder(
                Stream.concat(Stream.of(tool), command.stream()).toList());
        // This command's own options, such as LARKSPUR_NODES, would mean something else to the other.
        builder.environment()
                .keySet()
                .removeIf(name ->
                        name.startsWith(OptionSources.PREFIX) && !name.matches(".*_(JAVA_OPTS|LOG_LEVEL|LOG_FORMAT)"));
        return builder.redirectInput(new File("/dev/null")).redirectErrorStream(true);
    }
}
