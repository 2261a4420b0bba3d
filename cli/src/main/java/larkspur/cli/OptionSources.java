package larkspur.cli;

import java.io.IOException;
import java.lang.reflect.Field;
import java.net.URI;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import larkspur.load.ClusterOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/** Finds the value of an option that no flag gave: in its {@code LARKSPUR_} variable, or else in the config file. */
final class OptionSources implements IDefaultValueProvider {
    static final String PREFIX = "LARKSPUR_";

    private final Supplier<Map<String, String>> environment;
    private final Supplier<@Nullable Path> configFlag;
    private final Map<Path, Map<String, String>> files = new HashMap<>();

    OptionSources(Supplier<Map<String, String>> environment, Supplier<@Nullable Path> configFlag) {
        this.environment = environment;
        this.configFlag = configFlag;
    }

    @Override
    public @Nullable String defaultValue(ArgSpec argument) {
        if (!(argument instanceof OptionSpec option)
                || option.usageHelp()
                || option.versionHelp()
                || namesAnotherCluster(option)) {
            return null;
        }
        String variable = variable(option.longestName());
        String filed = filed(option);
        requireOneOwnUrl(option, variable, filed);
        if (belongsToOneOrder(option)) {
            requireNoVariable(option, variable);
            return null;
        }
        // Picocli expands ${...} and $$ in a default, and a secret may hold those characters.
        return Stream.of(variable, filed)
                .filter(value -> !value.isEmpty() && !isForAnotherCommand(option, value))
                .findFirst()
                .map(value -> value.replace("$", "$$"))
                .orElse(null);
    }

    /** Whether a variable or the file has this option. */
    boolean has(OptionSpec option) {
        return !variable(option.longestName()).isEmpty() || !filed(option).isEmpty();
    }

    /** {@code --dir} names a cluster whole, so the addresses and keys of another one must not leak into it. */
    private static boolean namesAnotherCluster(OptionSpec option) {
        return option.userObject() instanceof Field field
                && ClusterOptions.class.isAssignableFrom(field.getDeclaringClass())
                && !option.longestName().endsWith("dir")
                && option.command().findOption("--dir").getValue() != null;
    }

    /** {@code --nodes} is a count to some commands, and a list of addresses to others. */
    private static boolean isForAnotherCommand(OptionSpec option, String value) {
        return option.longestName().equals("--nodes")
                && (option.isMultiValue() ? value.matches("\\d+") : value.contains(":"));
    }

    /** {@code check-provider} has options of these names for its samples, and they must not leak into a real order. */
    private static boolean belongsToOneOrder(OptionSpec option) {
        return List.of("--payment-token", "--customer").contains(option.longestName())
                && option.command().findOption("--order") != null;
    }

    /** The variable may be meant for this order or be left over, and either guess could act on the wrong card or orders. */
    private static void requireNoVariable(OptionSpec option, String variable) {
        if (!variable.isEmpty() && option.originalStringValues().isEmpty()) {
            throw new ParameterException(
                    option.command().commandLine(),
                    "%s is set, perhaps for check-provider. Unset it, or give %s as a flag"
                            .formatted(variableOf(option.longestName()), option.longestName()));
        }
    }

    /** To an operator's command {@code --url} is any node. A node that took that for its own would take the other's place. */
    private static void requireOneOwnUrl(OptionSpec option, String variable, String filed) {
        if (option.longestName().equals("--url")
                && option.type() == URI.class
                && option.originalStringValues().isEmpty()
                && !variable.isEmpty()
                && !filed.isEmpty()
                && !variable.equals(filed)) {
            throw new ParameterException(
                    option.command().commandLine(),
                    "LARKSPUR_URL and the config file give this node different URLs. If the variable was set for"
                            + " `larkspur status`, unset it. Otherwise give --url");
        }
    }

    private String filed(OptionSpec option) {
        Path config = config();
        return config == null
                ? ""
                : files.computeIfAbsent(
                                config, file -> read(file, option.command().commandLine()))
                        .getOrDefault(option.longestName(), "");
    }

    private @Nullable Path config() {
        Path flag = configFlag.get();
        String variable = variable("--config");
        return flag != null || variable.isEmpty() ? flag : Path.of(variable);
    }

    static String variableOf(String option) {
        return PREFIX + option.substring(2).replace('-', '_').toUpperCase(Locale.ROOT);
    }

    private String variable(String option) {
        return environment.get().getOrDefault(variableOf(option), "").strip();
    }

    /** One file can serve several commands, so a name is refused only if none of them has it. */
    private static Map<String, String> read(Path file, CommandLine command) {
        try {
            return ConfigFile.read(
                    file,
                    option -> exists(option, command.getCommandSpec().root()) || exists(option, AllCommands.SPEC));
        } catch (CharacterCodingException e) {
            throw new ParameterException(command, file + " is not UTF-8 text; save it as UTF-8", e);
        } catch (IOException e) {
            throw new ParameterException(command, "Can't read the config file: " + Larkspur.describe(e), e);
        } catch (IllegalArgumentException e) {
            throw new ParameterException(command, file + ", " + e.getMessage(), e);
        }
    }

    /** A node describes only its own command, until its file names another option. */
    private static final class AllCommands {
        static final CommandSpec SPEC = Larkspur.commandLine(Map.of()).getCommandSpec();
    }

    private static boolean exists(String option, CommandSpec command) {
        return command.optionsMap().containsKey(option)
                || command.subcommands().values().stream().anyMatch(sub -> exists(option, sub.getCommandSpec()));
    }
}
