package larkspur.simulators;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import larkspur.transport.Identity;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code larkspur simulate}. */
@Command(name = "simulate", description = "Run the payment or the warehouse simulator in the foreground.")
public final class SimulateCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "payment|warehouse", description = "The provider to stand in for.")
    private String providerName;

    @Option(
            names = "--data-dir",
            required = true,
            paramLabel = "DIR",
            description = "Where its ledger, keys and stock are kept.")
    private Path dataDir;

    @Option(
            names = "--port",
            paramLabel = "PORT",
            required = true,
            description = "The port of its API and its controls.")
    private int port;

    @Option(
            names = "--listen",
            defaultValue = "127.0.0.1",
            paramLabel = "ADDRESS",
            description = "The address to listen on. The controls need no key. Default: ${DEFAULT-VALUE}.")
    private InetAddress listen;

    @Option(names = "--tls-dir", paramLabel = "DIR", description = "Serve TLS, with a folder that `certs` made.")
    private @Nullable Path tlsDir;

    @Option(
            names = "--provider-key",
            split = "\\s*,\\s*",
            splitSynopsisLabel = ",",
            paramLabel = "KEY",
            description = "Answer 401 under /v1/ unless the bearer token is one of these. Default: demand none.")
    private List<String> keys = List.of();

    @Option(
            names = "--regions",
            split = "\\s*,\\s*",
            splitSynopsisLabel = ",",
            paramLabel = "URL",
            description = "For a provider of several processes: all of them, in the order that the nodes are given.")
    private List<URI> urls = List.of();

    @Option(names = "--region", paramLabel = "N", description = "This process's place in --regions, from 0.")
    private @Nullable Integer region;

    @Option(names = "--seed", paramLabel = "N", description = "Fixes its random choices.")
    private @Nullable Long seed;

    @Override
    public Integer call() throws InterruptedException {
        Provider provider = Fields.named(providerName, List.of(Provider.values()))
                .orElseThrow(() -> new ParameterException(
                        spec.commandLine(), "Simulate payment or warehouse, not '" + providerName + "'"));
        if (port < 0 || port > 65_535) {
            throw new ParameterException(spec.commandLine(), "--port must be from 0 to 65535, not " + port);
        }
        SimulatorServer server;
        try {
            server = SimulatorServer.start(
                    provider,
                    regions(),
                    dataDir,
                    new InetSocketAddress(listen, port),
                    tlsDir == null ? null : new Identity(tlsDir),
                    keys,
                    InstantSource.system(),
                    seed == null ? new SplittableRandom() : new SplittableRandom(seed));
        } catch (IOException failure) {
            spec.commandLine().getErr().println(failure.getMessage());
            return ExitCode.SOFTWARE;
        }
        // Nothing that was answered depends on this. It lets the batch that is being written end.
        Runtime.getRuntime().addShutdownHook(new Thread(server::close));
        spec.commandLine()
                .getOut()
                .println("The " + provider + " simulator listens on " + listen.getHostAddress() + ":"
                        + server.address().getPort());
        new CountDownLatch(1).await();
        return ExitCode.OK;
    }

    private Regions regions() {
        if (urls.isEmpty() != (region == null)) {
            throw new ParameterException(spec.commandLine(), "Give --region and --regions together");
        }
        try {
            return region == null ? Regions.ALONE : new Regions(region, urls);
        } catch (IllegalArgumentException wrong) {
            throw new ParameterException(spec.commandLine(), wrong.getMessage());
        }
    }
}
