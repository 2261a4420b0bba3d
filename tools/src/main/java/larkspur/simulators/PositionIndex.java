package larkspur.simulators;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Finds the blocks that hold a range of the {@linkplain Arrival#indexKey keys of positions}. Only a recovery reads those, and a caller's
 * come nearly in order. So the index keeps only each caller's lowest and highest key in each run of blocks.
 */
final class PositionIndex {
    private static final int BLOCKS_IN_A_RUN = 512;

    /** The keys are {@linkplain #text text}. */
    record Run(String lowest, String highest, int firstBlock, int lastBlock) {
        Run with(String key, int block) {
            return new Run(
                    key.compareTo(lowest) < 0 ? key : lowest,
                    key.compareTo(highest) > 0 ? key : highest,
                    firstBlock,
                    block);
        }
    }

    private final List<Run> ended = new ArrayList<>();
    private final Map<String, Run> latestOfCaller = new HashMap<>();

    /** A text that sorts as the bytes do. */
    static String text(byte[] key) {
        return new String(key, ISO_8859_1);
    }

    /** Blocks come in order. */
    void add(byte[] row, int block) {
        String key = text(row);
        latestOfCaller.compute(key.substring(0, key.indexOf(' ')), (_, run) -> {
            if (run != null && block - run.firstBlock < BLOCKS_IN_A_RUN) {
                return run.with(key, block);
            }
            if (run != null) {
                ended.add(run);
            }
            return new Run(key, key, block, block);
        });
    }

    /** The runs that have this key or a higher one, in the order of their lowest. */
    List<Run> runsFrom(byte[] row) {
        String key = text(row);
        return Stream.concat(ended.stream(), latestOfCaller.values().stream())
                .filter(run -> run.highest.compareTo(key) >= 0)
                .sorted(Comparator.comparing(Run::lowest))
                .toList();
    }
}
