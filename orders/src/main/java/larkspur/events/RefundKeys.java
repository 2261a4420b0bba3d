package larkspur.events;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import larkspur.events.v1.Refund;
import larkspur.spi.Bytes;
import larkspur.spi.Call;
import larkspur.spi.CallKey;
import larkspur.spi.UnreadableException;
import larkspur.spi.v1.Verdict;

/**
 * Names refunds and their calls. A call's key spells out its refund's id and amount, and the id is a digest of the storefront's key. So
 * a look-up is enough to bring back a refund that a restore has lost, and that refund's key can't make another.
 */
public final class RefundKeys {
    private static final String ID_PREFIX = "ref_";
    private static final Pattern NAME = Pattern.compile("-ref([0-9a-f]{32})-(rest)?([0-9]{1,16})(?:-try|$)");

    private RefundKeys() {}

    public static String idOf(OrderRef order, String clientKey) {
        return ID_PREFIX
                + UUID.nameUUIDFromBytes((order.id() + clientKey).getBytes(UTF_8))
                        .toString()
                        .replace("-", "");
    }

    public static CallKey ofNote(long timeline, Refund refund) {
        return CallKey.firstOf(timeline, Decision.REFUND.word() + '-' + nameOf(refund));
    }

    public static CallKey ofCall(long timeline, Refund refund) {
        return CallKey.firstOf(timeline, nameOf(refund));
    }

    /** The refund that a key's text names, if any, without its status. */
    public static Optional<Refund> refundIn(String key) {
        Matcher name = NAME.matcher(key);
        return name.find()
                ? Optional.of(Refund.newBuilder()
                        .setId(ID_PREFIX + name.group(1))
                        .setRest(name.group(2) != null)
                        .setAmount(Long.parseLong(name.group(3)))
                        .build())
                : Optional.empty();
    }

    /** For a refund's call or its note. */
    public static Refund refundOf(Call call) {
        return refundIn(call.key().series())
                .orElseThrow(() -> new UnreadableException("a refund's call has a key that names no refund"));
    }

    /** What a refund's note keeps for a restore, besides what its key spells. */
    public static ByteString memoOf(Refund refund) {
        return withMemoOf(refund, Refund.newBuilder()).build().toByteString();
    }

    /** The refund as this verdict of its call or its note shows it. A note's verdict only shows that the provider has stored it. */
    public static Refund after(Refund named, Verdict verdict) {
        Refund.Builder refund = named.toBuilder().setStatus(Refund.Status.PENDING);
        if (verdict.getReason().equals(Decision.REFUND.word())) {
            refund.mergeFrom(Bytes.decode(Refund.parser(), verdict.getMemo()));
        } else if (Operation.Result.REFUNDED.isIn(verdict)) {
            refund.setStatus(Refund.Status.REFUNDED).setProviderReference(verdict.getReceipt());
        } else if (Operation.Result.NOT_REFUNDED.isIn(verdict)) {
            refund.setStatus(Refund.Status.FAILED);
        }
        return refund.build();
    }

    /** A refund with what a later call has shown of it. The call's amount counts, since another history may have had less left to refund. */
    public static Refund updated(Refund known, Refund later) {
        Refund.Builder refund = known.toBuilder()
                .setStatus(later.getStatus())
                .setParkedKey(later.getParkedKey())
                .setAmount(later.getAmount())
                .setRest(later.getRest());
        if (known.getStatus() != later.getStatus()) {
            refund.setSettledAt(later.getSettledAt());
        }
        if (known.getRequestedAt() == 0 || (known.getAmount() != later.getAmount() && later.getRequestedAt() != 0)) {
            var _ = withMemoOf(later, refund);
        }
        return known.getProviderReference().isEmpty()
                ? refund.setProviderReference(later.getProviderReference()).build()
                : refund.build();
    }

    /** These calls, with the verdicts of the refunds that a bank has sent back put right. */
    public static List<Verdict> withReturns(List<Verdict> calls, List<String> returned) {
        return calls.stream()
                .map(call -> Operation.Result.REFUNDED.isIn(call)
                                && refundIn(call.getKey())
                                        .filter(refund -> returned.contains(refund.getId()))
                                        .isPresent()
                        ? call.toBuilder().setResult("not_refunded").build()
                        : call)
                .toList();
    }

    private static Refund.Builder withMemoOf(Refund source, Refund.Builder refund) {
        refund.setRequestedAt(source.getRequestedAt()).clearLines().addAllLines(source.getLinesList());
        return source.hasRetryOf() ? refund.setRetryOf(source.getRetryOf()) : refund.clearRetryOf();
    }

    private static String nameOf(Refund refund) {
        return refund.getId().replace("_", "") + (refund.getRest() ? "-rest" : "-") + refund.getAmount();
    }
}
