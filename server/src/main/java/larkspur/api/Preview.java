package larkspur.api;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Base64;
import java.util.List;
import java.util.zip.CRC32;
import larkspur.api.v1.PreviewToken;
import larkspur.intake.v1.DeadLetterFilter;
import larkspur.intake.v1.Previewed;
import larkspur.intake.v1.Verb;
import larkspur.platform.ShardMap;

/**
 * What a dry run saw in each shard. The caller carries it to the start of the job as an opaque token, so no node has to remember
 * a preview, and any node can start its job.
 */
record Preview(PreviewToken token) {
    static final String FIELD = "preview";

    static Preview of(Verb verb, DeadLetterFilter filter, List<Previewed> byShard) {
        PreviewToken.Builder token = PreviewToken.newBuilder();
        for (Previewed part : byShard) {
            // A shard without a match has nothing to take, and its zero keeps a large cluster's token short.
            token.addMatched(part.getMatched()).addLastNumber(part.getMatched() == 0 ? 0 : part.getLastNumber());
        }
        return new Preview(
                token.setChecksum(checksum(verb, filter, token.build())).build());
    }

    /** Refuses a token that is damaged, or was given for another verb or filter. */
    static Preview parse(String text, Verb verb, DeadLetterFilter filter, int foundedShards) {
        PreviewToken token;
        try {
            token = PreviewToken.parseFrom(Base64.getUrlDecoder().decode(text.strip()));
        } catch (IllegalArgumentException | InvalidProtocolBufferException e) {
            throw mismatch();
        }
        if (token.getMatchedCount() < foundedShards
                || token.getLastNumberCount() != token.getMatchedCount()
                || token.getChecksum() != checksum(verb, filter, token)) {
            throw mismatch();
        }
        return new Preview(token);
    }

    String text() {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(token.toByteArray());
    }

    /** A shard that has split off since has some of its parent's letters, under the same numbers. */
    Previewed part(int shard, ShardMap map) {
        if (shard >= token.getMatchedCount()) {
            return part(map.parentOf(shard), map).toBuilder()
                    .setMatchedInAll(token.getMatchedList().stream()
                            .mapToLong(Long::longValue)
                            .sum())
                    .build();
        }
        return Previewed.newBuilder()
                .setMatched(token.getMatched(shard))
                .setLastNumber(token.getLastNumber(shard))
                .build();
    }

    private static int checksum(Verb verb, DeadLetterFilter filter, PreviewToken token) {
        CRC32 sum = new CRC32();
        sum.update(verb.getNumber());
        sum.update(filter.toByteArray());
        sum.update(token.toBuilder().clearChecksum().build().toByteArray());
        return (int) sum.getValue();
    }

    private static Problem mismatch() {
        return Problem.invalid(FIELD, "must be the whole value that a dry run gave for the same action and filter");
    }
}
