package larkspur.cli;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import larkspur.node.DataFolder;
import larkspur.node.MachineShare;
import larkspur.node.NodeSettings;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import picocli.CommandLine.Unmatched;

/** {@code larkspur machine}: the first node runs as the options say, and each other joins the cluster on the next ports. */
@Command(
        name = "machine",
        sortOptions = false,
        description = {
            "Run one node for each of this machine's cores, and restart any that dies, until SIGTERM.",
            "It takes every option of `larkspur node`. They describe the first node, and the others join on the next ports."
        })
final class MachineCommand implements Callable<Integer> {
    private static final String LIST = "[,\\s]+";
    private static final String AS_FOR_A_NODE = "As for `larkspur node`.";

    @Spec
    private CommandSpec spec;

    @Option(
            names = "--processes",
            paramLabel = "N",
            description =
                    "How many nodes to run. Default: one for each core and 4 GiB, and no fewer than have run here.")
    private @Nullable Integer processes;

    @Option(
            names = "--data-dir",
            required = true,
            paramLabel = "DIR",
            description = "The first node's folder. The others have DIR/nodes/1, DIR/nodes/2 and so on.")
    private Path dataDir;

    @Option(names = "--id", paramLabel = "N", description = AS_FOR_A_NODE)
    private @Nullable Integer id;

    @Option(names = "--nodes", split = LIST, splitSynopsisLabel = ",", paramLabel = "URL", description = AS_FOR_A_NODE)
    private List<URI> founders = List.of();

    @Option(
            names = "--peers",
            split = LIST,
            splitSynopsisLabel = ",",
            paramLabel = "HOST:PORT",
            description = AS_FOR_A_NODE)
    private List<String> peers = List.of();

    @Option(names = "--join", split = LIST, splitSynopsisLabel = ",", paramLabel = "URL", description = AS_FOR_A_NODE)
    private List<URI> members = List.of();

    @Option(names = "--url", paramLabel = "URL", description = AS_FOR_A_NODE)
    private @Nullable URI url;

    @Option(names = "--peer", paramLabel = "HOST:PORT", description = AS_FOR_A_NODE)
    private @Nullable String peer;

    @Unmatched
    private List<String> otherOptions = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<Supervisor.Child> nodes;
        try {
            nodes = nodes(Hardware.ofThisMachine());
        } catch (IllegalArgumentException e) {
            throw new ParameterException(spec.commandLine(), e.getMessage(), e);
        }
        DataFolder.makePrivate(dataDir);
        try (var _ = PidFile.hold(pidFile("machine"))) {
            return new Supervisor(nodes).run();
        }
    }

    List<Supervisor.Child> nodes(Hardware hardware) throws IOException {
        boolean isLone = members.isEmpty() && founders.size() == 1;
        int count = processes != null
                ? processes
                : isLone
                        ? 1
                        : Math.max(
                                hardware.nodesThatFit(),
                                MachineFolders.in(dataDir).size());
        require(
                count >= 1 && count <= NodeSettings.PEER_PORT_OFFSET,
                "--processes must be 1 to " + NodeSettings.PEER_PORT_OFFSET);
        require(count == 1 || !isLone, "A cluster with one founder can't grow, so --processes must be 1");
        hardware.requireRoomFor(count);
        return IntStream.range(0, count)
                .mapToObj(place -> new Supervisor.Child(
                        "The node in " + MachineFolders.of(dataDir, place),
                        pidFile(Integer.toString(place)),
                        hardware.pinned(place, count, Launcher.command(arguments(place))),
                        hardware.environment(count, place)))
                .toList();
    }

    private List<String> arguments(int place) {
        List<String> arguments = new ArrayList<>(List.of(
                "node",
                "--data-dir=" + MachineFolders.of(dataDir, place),
                "--pid-file=" + pidFile(Integer.toString(place))));
        List<String> passedOn = place == 0
                ? List.of(
                        "--config",
                        Larkspur.IGNORE_VARIABLES,
                        "--id",
                        "--nodes",
                        "--peers",
                        "--join",
                        "--url",
                        "--peer")
                : List.of("--config", Larkspur.IGNORE_VARIABLES);
        for (String flag : passedOn) {
            if (spec.commandLine().getParseResult().hasMatchedOption(flag)) {
                spec.findOption(flag).originalStringValues().forEach(value -> arguments.add(flag + "=" + value));
            }
        }
        if (place > 0) {
            List<URI> known = new ArrayList<>(members.isEmpty() ? founders : members);
            if (!known.contains(firstUrl())) {
                known.add(firstUrl());
            }
            URI own =
                    URI.create(firstUrl().getScheme() + "://" + moved(firstUrl().getAuthority(), place));
            require(
                    !known.contains(own),
                    "One of this machine's nodes would have " + own
                            + ", which is another machine's. Name only each machine's first node");
            known.forEach(member -> arguments.add("--join=" + member));
            arguments.add("--url=" + own);
            arguments.add("--peer=" + moved(firstPeer(), place));
        }
        arguments.addAll(otherOptions);
        return arguments;
    }

    private URI firstUrl() {
        if (!members.isEmpty()) {
            return given(url, "--join needs --url, by which the others will reach this machine's first node");
        }
        int founder = given(id, "Give --id and --nodes, or --join and --url to enter a running cluster");
        require(founder >= 0 && founder < founders.size(), "--id must be the place of this machine in --nodes, from 0");
        return founders.get(founder);
    }

    private String firstPeer() {
        if (members.isEmpty() && id != null && id < peers.size()) {
            return peers.get(id);
        }
        return !members.isEmpty() && peer != null ? peer : NodeSettings.defaultPeer("--url", firstUrl());
    }

    /** HOST:PORT, so many ports higher. */
    private static String moved(String address, int ports) {
        int colon = address.lastIndexOf(':');
        require(address.substring(colon + 1).matches("\\d{1,5}"), address + " must end in a port");
        return address.substring(0, colon + 1) + (Integer.parseInt(address.substring(colon + 1)) + ports);
    }

    private Path pidFile(String name) {
        return MachineShare.otherNodesIn(dataDir).resolve(name + ".pid");
    }

    private static <T> T given(@Nullable T value, String otherwise) {
        if (value == null) {
            throw new IllegalArgumentException(otherwise);
        }
        return value;
    }

    private static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new IllegalArgumentException(otherwise);
        }
    }
}
