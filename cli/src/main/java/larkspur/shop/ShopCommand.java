package larkspur.shop;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import larkspur.client.OrderClient;
import larkspur.transport.HttpServer;
import larkspur.transport.NettyLoop;
import larkspur.transport.Trust;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** {@code larkspur shop}. It has no --listen: whoever reaches it can place orders and break the simulators. */
@Command(
        name = "shop",
        sortOptions = false,
        description = "Run the demo shop in the foreground, on loopback. `up` starts one.")
public final class ShopCommand implements Callable<Integer> {
    private static final int MAX_BODY_BYTES = 4 << 10;

    @Option(names = "--port", required = true, paramLabel = "PORT", description = "On 127.0.0.1.")
    private int port;

    @Option(
            names = "--nodes",
            required = true,
            split = "[,\\s]+",
            splitSynopsisLabel = ",",
            paramLabel = "URL",
            description = "Some of the cluster's nodes.")
    private List<URI> nodes;

    @Option(names = "--payment-url", required = true, paramLabel = "URL", description = "The payment simulator.")
    private URI paymentUrl;

    @Option(names = "--warehouse-url", required = true, paramLabel = "URL", description = "The warehouse simulator.")
    private URI warehouseUrl;

    @Option(
            names = "--storefront-key",
            required = true,
            split = ",",
            paramLabel = "KEY",
            description = "Places orders. Of several, the first is used.")
    private List<String> storefrontKeys;

    @Option(
            names = "--token-key",
            required = true,
            split = ",",
            paramLabel = "KEY",
            description = "Signs visitors' tokens. Likewise.")
    private List<String> tokenKeys;

    @Option(names = "--ca", paramLabel = "FILE", description = "The CA of https URLs.")
    private @Nullable Path ca;

    @Override
    public Integer call() throws Exception {
        Trust trust = Trust.of(ca);
        var calls = new Calls(trust);
        var switches = new Switches(calls, paymentUrl, warehouseUrl);
        var shop = new Shop(
                nodes,
                new Till(OrderClient.connect(nodes, storefrontKeys.getFirst(), trust), switches),
                new Passes(calls, nodes, tokenKeys.getFirst().strip()),
                switches);
        var loop = new NettyLoop("shop");
        HttpServer.start(
                loop,
                new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port),
                MAX_BODY_BYTES,
                new Door(loop, shop));
        Thread.currentThread().join();
        return ExitCode.OK;
    }
}
