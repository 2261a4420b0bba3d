package larkspur.providers;

import com.google.protobuf.ByteString;
import java.util.Base64;
import larkspur.events.CallRequest;
import larkspur.providers.AnswerReader.BadField;
import org.jspecify.annotations.Nullable;

/** A call's memo as an adapter sees it: base64url without padding, which needs no escaping in JSON or SQL. */
final class Memos {
    private Memos() {}

    static String spell(ByteString memo) {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(memo.toByteArray());
    }

    /** A memo that was changed makes the whole answer unusable, since a recovery would otherwise forget what it said. */
    static ByteString read(@Nullable String text) {
        if (text == null) {
            return ByteString.EMPTY;
        }
        byte[] memo;
        try {
            memo = Base64.getUrlDecoder().decode(text);
        } catch (IllegalArgumentException _) {
            throw new BadField("memo", "is not in the form in which it was sent");
        }
        if (memo.length > CallRequest.MOST_MEMO_BYTES) {
            throw new BadField("memo", "is larger than any that was sent");
        }
        return ByteString.copyFrom(memo);
    }
}
