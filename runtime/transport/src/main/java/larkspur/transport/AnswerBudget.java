package larkspur.transport;

import io.netty.buffer.ByteBuf;
import larkspur.transport.HttpClient.InDoubt;
import org.jspecify.annotations.Nullable;

/** Collects a client's answers within its limits. A method that returns a failure has kept nothing, and the call must end with it. */
final class AnswerBudget {
    /** Larger answers share half of the budget, so that they can't crowd out the ordinary ones. */
    private static final int ORDINARY_BYTES = 4 << 10;

    private final ClientLimits limits;
    private long readingBytes;

    AnswerBudget(ClientLimits limits) {
        this.limits = limits;
    }

    /** Replaces an interim answer, if there was one. */
    @Nullable
    InDoubt begin(Call call, int status, Headers headers) {
        release(call);
        InDoubt failure = take(call, headers.weightBytes());
        if (failure == null) {
            call.beginAnswer(status, headers);
        }
        return failure;
    }

    @Nullable
    InDoubt append(Call call, ByteBuf piece) {
        if (call.bodyBytes + piece.readableBytes() > limits.answerBytes()) {
            return new InDoubt(InDoubt.TOO_LARGE + limits.answerBytes() + " bytes");
        }
        InDoubt failure = take(call, piece.readableBytes());
        if (failure == null) {
            call.append(piece);
            return call.status == 200 && call.callback instanceof BatchAnswers batch ? readLines(call, batch) : null;
        }
        return failure;
    }

    /** A batch's answer stays open for as long as its slowest call, so only an unfinished line counts. */
    private @Nullable InDoubt readLines(Call call, BatchAnswers batch) {
        InDoubt failure = batch.readLines(call);
        release(call);
        return failure != null ? failure : take(call, call.bodyBytes);
    }

    void release(Call call) {
        readingBytes -= call.heldBytes;
        call.heldBytes = 0;
    }

    private @Nullable InDoubt take(Call call, int bytes) {
        long most = call.heldBytes + bytes > ORDINARY_BYTES ? limits.readingBytes() / 2 : limits.readingBytes();
        if (readingBytes + bytes > most) {
            return new InDoubt("the answers being read are larger than " + most + " bytes together");
        }
        readingBytes += bytes;
        call.heldBytes += bytes;
        return null;
    }
}
