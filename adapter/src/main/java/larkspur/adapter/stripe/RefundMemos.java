package larkspur.adapter.stripe;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the memo of a refund's note in the refund's metadata. It says which lines the refund is for and which debt it pays, so without
 * it a restore of both the nodes and this database would let those be paid again.
 */
final class RefundMemos {
    private static final String PART = "larkspur_memo_";
    private static final int PART_LENGTH = 250;
    private static final int CHECKSUM_LENGTH = 8;

    private RefundMemos() {}

    static Map<String, String> toMetadata(@Nullable String memo) {
        String text = memo == null ? "" : checksumOf(memo) + memo;
        Map<String, String> parts = new HashMap<>();
        for (int from = 0; from < text.length(); from += PART_LENGTH) {
            parts.put(PART + parts.size(), text.substring(from, Math.min(text.length(), from + PART_LENGTH)));
        }
        return parts;
    }

    /** Empty if somebody has edited it, since the nodes could then not recover the order at all. */
    static Optional<String> in(@Nullable Map<String, String> metadata) {
        String text = Stream.iterate(0, part -> part + 1)
                .map(part -> Metadata.get(metadata, PART + part))
                .takeWhile(Optional::isPresent)
                .flatMap(Optional::stream)
                .collect(Collectors.joining());
        return Optional.of(text.substring(Math.min(CHECKSUM_LENGTH, text.length())))
                .filter(memo -> !memo.isEmpty() && text.startsWith(checksumOf(memo)));
    }

    private static String checksumOf(String memo) {
        CRC32 checksum = new CRC32();
        checksum.update(memo.getBytes(UTF_8));
        return "%08x".formatted(checksum.getValue());
    }
}
