package larkspur.events;

import com.google.protobuf.ByteString;
import java.util.HexFormat;
import java.util.List;
import larkspur.events.v1.Claim;
import larkspur.events.v1.Claims;
import larkspur.platform.Seal;
import larkspur.spi.Bytes;

/**
 * A booking's memo has its order's claims. Of the orders that a restore loses, only a booked one can stand, so only that one's units must
 * count again.
 */
public final class ClaimMemos {
    private static final int DIGEST_BYTES = 12;

    private ClaimMemos() {}

    /** The claims as they are counted and noted, by digests of their names. Those are free text, and no erasure reaches a memo. */
    public static List<Claim> digested(List<Claim> claims) {
        return claims.isEmpty()
                ? claims
                : claims.stream().map(ClaimMemos::digested).toList();
    }

    public static Claim digested(Claim claim) {
        byte[] digest = Seal.sha256(claim.getNameBytes().toByteArray());
        return claim.toBuilder()
                .setName(HexFormat.of().formatHex(digest, 0, DIGEST_BYTES))
                .build();
    }

    public static ByteString of(List<Claim> claims) {
        return claims.isEmpty()
                ? ByteString.EMPTY
                : Claims.newBuilder().addAllClaims(digested(claims)).build().toByteString();
    }

    /** They are {@linkplain #digested(List) digested}. */
    public static List<Claim> in(ByteString memo) {
        return Bytes.decode(Claims.parser(), memo).getClaimsList();
    }
}
