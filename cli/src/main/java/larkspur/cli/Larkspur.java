package larkspur.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.Security;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import larkspur.certs.CertsCommand;
import larkspur.conformance.CheckProviderCommand;
import larkspur.load.DurationConverter;
import larkspur.load.LoadCommand;
import larkspur.node.InitCommand;
import larkspur.node.NodeCommand;
import larkspur.node.WrongFolder;
import larkspur.platform.Releases;
import larkspur.shop.ShopCommand;
import larkspur.simulators.SimulateCommand;
import larkspur.verify.VerifyCommand;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExecutionException;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.RunLast;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;

/** The {@code larkspur} command: what all its subcommands share. */
@Command(
        name = "larkspur",
        description = "An order pipeline. Start with `larkspur demo`.",
        footer = {
            "",
            "Any option can also come from a variable (--data-dir is LARKSPUR_DATA_DIR) or from the --config file.",
            "`larkspur stripe-adapter` runs payment's adapter for Stripe. It reads no --config, and has its own --help.",
            "`larkspur train` makes the cache with which a node starts quickly. Nodes also do that by themselves.",
            "In a checkout, `./larkspur test` runs the lint and every test."
        },
        synopsisSubcommandLabel = "COMMAND",
        versionProvider = Larkspur.Version.class)
public final class Larkspur {
    static final String IGNORE_VARIABLES = "--ignore-variables";

    private static final List<Class<?>> COMMANDS = List.of(
            DemoCommand.class,
            UpCommand.class,
            DownCommand.class,
            StatusCommand.class,
            NodesCommand.class,
            ShardsCommand.class,
            DeadLettersCommand.class,
            ExportCommand.class,
            SettingsCommand.class,
            RestoreCommand.class,
            RecoverCommand.class,
            MigrateCommand.class,
            LoadCommand.class,
            VerifyCommand.class,
            ChaosCommand.class,
            InitCommand.class,
            MachineCommand.class,
            NodeCommand.class,
            CertsCommand.class,
            SimulateCommand.class,
            CheckProviderCommand.class,
            ShopCommand.class,
            CommandLine.HelpCommand.class);

    @Option(
            names = "--config",
            scope = ScopeType.INHERIT,
            order = 100,
            paramLabel = "FILE",
            description = "A properties file of options, such as data-dir=/var/lib/larkspur.")
    private @Nullable Path config;

    @Option(
            names = IGNORE_VARIABLES,
            scope = ScopeType.INHERIT,
            hidden = true,
            description = "Takes no option from a variable, so that a stored command means the same in any shell.")
    private boolean ignoreVariables;

    @Option(
            names = "--pid-file",
            scope = ScopeType.INHERIT,
            hidden = true,
            paramLabel = "FILE",
            description = "Holds this process's id, and is locked for as long as it runs.")
    private @Nullable Path pidFile;

    @Option(names = "--version", versionHelp = true, description = "Show the version.")
    boolean version;

    private Larkspur() {}

    public static void main(String[] args) {
        // Numbers go into files' names and contents, and some languages have digits of their own.
        Locale.setDefault(Locale.ROOT);
        // The JVM would keep a name's addresses for 30 s after it has moved. It reads these once, before its first
        // look-up.
        Security.setProperty("networkaddress.cache.ttl", "1");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
        try {
            Logging.configure(System.getenv());
        } catch (Failure e) {
            System.err.println("larkspur: " + e.getMessage());
            System.exit(ExitCode.USAGE);
        }
        boolean isNode = List.of(args).indexOf("node") == 0;
        if (isNode) {
            Logging.neverWaitForTheReader();
        }
        // Describing the other commands would keep a shop that has lost power closed for another second.
        int exitCode = commandLine(System.getenv(), isNode ? List.of(NodeCommand.class) : COMMANDS)
                .execute(args);
        System.err.flush();
        System.exit(exitCode);
    }

    static CommandLine commandLine(Map<String, String> environment) {
        return commandLine(environment, COMMANDS);
    }

    private static CommandLine commandLine(Map<String, String> environment, List<Class<?>> commands) {
        var root = new Larkspur();
        var commandLine = new CommandLine(root);
        commands.forEach(commandLine::addSubcommand);
        addHelp(commandLine);
        return commandLine
                .registerConverter(Duration.class, new DurationConverter())
                .registerConverter(URI.class, Typed::url)
                .registerConverter(Path.class, Typed::path)
                .registerConverter(long.class, Typed::number)
                .registerConverter(Long.class, Typed::number)
                .setDefaultValueProvider(
                        new OptionSources(() -> root.ignoreVariables ? Map.of() : environment, () -> root.config))
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setUsageHelpWidth(110)
                .setExecutionStrategy(root::execute)
                .setParameterExceptionHandler((e, _) -> UsageErrors.report(e))
                .setExecutionExceptionHandler((e, command, _) -> reportFailure(e, command));
    }

    private static void addHelp(CommandLine command) {
        if (command.getCommandSpec().findOption("--help") == null) {
            command.getCommandSpec()
                    .addOption(OptionSpec.builder("-h", "--help")
                            .usageHelp(true)
                            .order(101)
                            .description("Show this help.")
                            .build());
        }
        command.getCommandSpec().usageMessage().abbreviateSynopsis(true).requiredOptionMarker('*');
        if (command.getCommandSpec().options().stream().anyMatch(OptionSpec::required)) {
            command.getCommandSpec().usageMessage().optionListHeading("Options, of which those with * are required:%n");
        }
        command.getSubcommands().values().forEach(Larkspur::addHelp);
    }

    private int execute(ParseResult parsed) {
        // Other users need the certificates that `certs` writes, and it gives each key its own mode.
        if (!(parsed.asCommandLineList().getLast().getCommand() instanceof CertsCommand)) {
            Umask.makeNewFilesPrivate();
        }
        List.of("--archive", "--backup", "--from")
                .forEach(flag -> requirePlainStore(parsed.asCommandLineList().getLast(), flag));
        try {
            if (pidFile != null) {
                PidFile.holdUntilExit(pidFile);
            }
            return new RunLast().execute(parsed);
        } catch (IOException | Failure e) {
            throw new ExecutionException(parsed.asCommandLineList().getLast(), describe(e), e);
        }
    }

    /** A store's place is text, since it may name a bucket, and so no converter has seen it. */
    private static void requirePlainStore(CommandLine command, String flag) {
        OptionSpec store = command.getCommandSpec().findOption(flag);
        if (store != null && store.<Object>getValue() instanceof String place && !place.matches("\\s*|.*://.*")) {
            try {
                Typed.path(place);
            } catch (TypeConversionException e) {
                throw new ParameterException(command, flag + ": " + e.getMessage(), e);
            }
        }
    }

    private static int reportFailure(Exception e, CommandLine command) {
        LoggerFactory.getLogger(Larkspur.class).debug("The command failed", e);
        Throwable cause = e instanceof CompletionException && e.getCause() != null ? e.getCause() : e;
        command.getErr().printf("%s: %s%n", command.getCommandSpec().qualifiedName(), describe(cause));
        return cause instanceof WrongFolder ? WrongFolder.EXIT_CODE : ExitCode.SOFTWARE;
    }

    /** The JDK's file exceptions give only a path as their message. */
    static String describe(Throwable e) {
        return switch (e) {
            case NoSuchFileException missing -> missing.getFile() + " does not exist";
            case AccessDeniedException denied -> "permission denied for " + denied.getFile();
            case FileAlreadyExistsException taken -> taken.getFile() + " exists and is not a folder";
            case UncheckedIOException wrapper
            when String.valueOf(wrapper.getCause()).equals(wrapper.getMessage()) ->
                describe(Objects.requireNonNull(wrapper.getCause()));
            case Throwable bug when bug.getMessage() == null -> bug + " (LARKSPUR_LOG_LEVEL=DEBUG shows where)";
            case Throwable other -> String.valueOf(other.getMessage());
        };
    }

    static final class Version implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"larkspur " + Releases.describe(Releases.CURRENT)};
        }
    }
}
