package larkspur.cli;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import larkspur.node.MachineShare;
import larkspur.node.NodeSettings;

/** The data folders of one machine's nodes. */
final class MachineFolders {
    private MachineFolders() {}

    static Path of(Path dataDir, int place) {
        return place == 0 ? dataDir : MachineShare.otherNodesIn(dataDir).resolve(Integer.toString(place));
    }

    /** The first node's, and the others' up to the last that exists. */
    static List<Path> in(Path dataDir) {
        int last = IntStream.range(1, NodeSettings.PEER_PORT_OFFSET)
                .filter(place -> Files.isDirectory(of(dataDir, place)))
                .max()
                .orElse(0);
        return IntStream.rangeClosed(0, last)
                .mapToObj(place -> of(dataDir, place))
                .toList();
    }
}
