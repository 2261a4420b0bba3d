package larkspur.adapter.stripe;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.logging.LogManager;
import larkspur.adapter.AdapterServer;
import larkspur.adapter.Database;
import larkspur.adapter.Plans;
import larkspur.transport.Identity;
import larkspur.transport.Urls;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** {@code larkspur stripe-adapter}. The launcher gives it a class path of its own, so no node loads Stripe's or PostgreSQL's library. */
@Command(
        name = "larkspur stripe-adapter",
        description = "Run payment's adapter for Stripe in the foreground. It is safe to kill at any moment.",
        sortOptions = false,
        usageHelpWidth = 110,
        footer = {
            "",
            "Its secrets come only from these variables, since other users can read a command line:",
            "  LARKSPUR_PROVIDER_KEY  The nodes' --payment-key, or several with commas",
            "  LARKSPUR_STRIPE_KEY    Stripe's secret key",
            "  LARKSPUR_DATABASE_URL  As in jdbc:postgresql://HOST/NAME?user=U&password=P"
        })
public final class StripeAdapterCommand implements Callable<Integer> {
    @Option(
            names = "--stripe-url",
            required = true,
            paramLabel = "URL",
            description = "Stripe's API, or a stand-in for it.")
    private URI stripeUrl;

    @Option(
            names = "--port",
            required = true,
            paramLabel = "PORT",
            description = "The port in the nodes' --payment-url.")
    private int port;

    @Option(
            names = "--listen",
            defaultValue = "127.0.0.1",
            paramLabel = "ADDRESS",
            description = "The address to bind (default: ${DEFAULT-VALUE}).")
    private InetAddress listen;

    @Option(
            names = "--tls-dir",
            paramLabel = "DIR",
            description = "Serve TLS, with a folder that `larkspur certs` made.")
    private @Nullable Path tlsDir;

    @Option(
            names = "--allow-plaintext",
            description = "Listen beyond loopback without TLS. The network can then read the key and payment tokens.")
    private boolean allowPlaintext;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help.")
    boolean help;

    public static void main(String[] args) {
        System.setProperty("logback.configurationFile", "larkspur/adapter/logback.xml");
        // See StripeBackend. The JDK reads this once, before its first request.
        System.setProperty("sun.net.http.retryPost", "false");
        // PostgreSQL's driver would log a mistyped URL with its password.
        LogManager.getLogManager().reset();
        System.exit(new CommandLine(new StripeAdapterCommand())
                .setExpandAtFiles(false)
                .setParameterExceptionHandler((e, _) -> report(
                        e instanceof CommandLine.UnmatchedArgumentException
                                ? "an argument is unknown. It is not shown, as it may be a secret (see --help)"
                                : e.getMessage(),
                        ExitCode.USAGE))
                .setExecutionExceptionHandler((e, _, _) -> report(
                        e.getMessage(), e instanceof IllegalArgumentException ? ExitCode.USAGE : ExitCode.SOFTWARE))
                .execute(args));
    }

    @Override
    public Integer call() throws InterruptedException {
        require(
                Urls.isHttp(stripeUrl)
                        && (Urls.hasTls(stripeUrl) || stripeUrl.getHost().matches("localhost|127(\\.\\d+){3}|\\[::1]")),
                "--stripe-url must begin with https://, unless it is on loopback");
        require(port >= 0 && port <= 65_535, "--port must be from 0 to 65535");
        require(
                tlsDir != null || allowPlaintext || listen.isLoopbackAddress(),
                "--listen reaches beyond this machine. Give --tls-dir, which `larkspur certs` makes, or --allow-plaintext");
        List<String> keys = List.of(variable("LARKSPUR_PROVIDER_KEY").split("\\s*,\\s*", -1));
        keys.forEach(key -> requireKey("LARKSPUR_PROVIDER_KEY", key));
        String stripeKey = variable("LARKSPUR_STRIPE_KEY");
        requireKey("LARKSPUR_STRIPE_KEY", stripeKey);
        Identity identity = tlsDir == null ? null : new Identity(tlsDir);
        try (Database database = new Database(variable("LARKSPUR_DATABASE_URL"))) {
            StripeBackend stripe = new StripeBackend(stripeUrl, stripeKey, new Plans(database));
            try (var server =
                    new AdapterServer(stripe, database, new InetSocketAddress(listen, port), identity, keys)) {
                System.out.println("The adapter listens on " + listen.getHostAddress() + ":"
                        + server.address().getPort());
                stripe.awaitIntents();
                System.out.println("The adapter has read the account's PaymentIntents, and serves all calls");
                new CountDownLatch(1).await();
            }
        }
        return ExitCode.OK;
    }

    private static String variable(String name) {
        String value = System.getenv().getOrDefault(name, "").strip();
        require(!value.isEmpty(), name + " is not set (see --help)");
        return value;
    }

    private static void requireKey(String variable, String key) {
        require(
                key.matches("\\p{Graph}+"),
                "a key in " + variable + " must be visible ASCII characters, without spaces");
    }

    private static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new IllegalArgumentException(otherwise);
        }
    }

    private static int report(@Nullable String cause, int exitCode) {
        System.err.println("larkspur stripe-adapter: " + cause);
        return exitCode;
    }
}
