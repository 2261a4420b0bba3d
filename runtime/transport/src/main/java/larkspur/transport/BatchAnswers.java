package larkspur.transport;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;
import larkspur.transport.HttpClient.InDoubt;
import larkspur.transport.HttpClient.Result;
import org.jspecify.annotations.Nullable;

/** Hands each call of a batch its answer as soon as that line has come. When the batch ends, the calls that had no line end with it. */
final class BatchAnswers implements Consumer<Result> {
    private static final InDoubt UNREADABLE = new InDoubt("a line of its batch's answer can't be read");
    private static final InDoubt LEFT_OUT = new InDoubt("its batch's answer has no line for it");

    private static final int MOST_DIGITS = 3;

    private final NettyLoop loop;
    private final Batch.Listener listener;
    private final int calls;
    private final BitSet ended;
    private final Runnable onTrouble;

    /** Where the line that is being read has got to. */
    private int at;

    /** @param onTrouble runs when the server refuses a call or the batch, or leaves one unanswered */
    BatchAnswers(NettyLoop loop, int calls, Batch.Listener listener, Runnable onTrouble) {
        this.loop = loop;
        this.calls = calls;
        this.ended = new BitSet(calls);
        this.listener = listener;
        this.onTrouble = onTrouble;
    }

    /** Takes the whole lines out of what the call has received. Returns a failure if one is no answer to an open call. */
    @Nullable
    InDoubt readLines(Call batch) {
        byte[] bytes = batch.bodySoFar();
        int start = 0;
        for (int end = batch.searchedBytes; end < batch.bodyBytes; end++) {
            if (bytes[end] == '\n') {
                if (!readLine(bytes, start, end, batch.headers())) {
                    return UNREADABLE;
                }
                start = end + 1;
            }
        }
        batch.dropBody(start);
        return null;
    }

    private boolean readLine(byte[] bytes, int start, int end, Headers headers) {
        at = start;
        int index = readNumber(bytes, end);
        int status = readNumber(bytes, end);
        if (index < 0 || index >= calls || ended.get(index) || status < 200) {
            return false;
        }
        if (status == 429 || status >= 500) {
            onTrouble.run();
        }
        end(index, new HttpResponse(status, headers, Arrays.copyOfRange(bytes, Math.min(at, end), end)));
        return true;
    }

    /** Moves past the digits and the space behind them. Returns -1 if there is no such number. */
    private int readNumber(byte[] bytes, int end) {
        int first = at;
        int number = 0;
        for (; at < end && at - first < MOST_DIGITS && bytes[at] >= '0' && bytes[at] <= '9'; at++) {
            number = 10 * number + bytes[at] - '0';
        }
        boolean whole = at > first && (at == end || bytes[at] == ' ');
        at++;
        return whole ? number : -1;
    }

    @Override
    public void accept(Result ending) {
        for (int index = ended.nextClearBit(0); index < calls; index = ended.nextClearBit(index)) {
            onTrouble.run();
            end(index, ofOneCall(ending));
        }
    }

    private void end(int index, Result result) {
        ended.set(index);
        loop.guard(() -> listener.ended(index, result));
    }

    /** A batch that is turned down says nothing of any one call in it, so a 400 must not park their orders. */
    private static Result ofOneCall(Result ending) {
        if (!(ending instanceof HttpResponse response)) {
            return ending;
        }
        return switch (response.status()) {
            case 200 -> LEFT_OUT;
            case 401, 429, 503 -> new HttpResponse(response.status(), response.headers(), HttpRequest.NO_BODY);
            default -> new InDoubt("its batch was answered " + response.status());
        };
    }
}
