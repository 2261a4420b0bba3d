package larkspur.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import larkspur.platform.ReadRate;
import org.jspecify.annotations.Nullable;

/** One request on a server, from its head to the end of its answer. A subclass writes the answer in its protocol. */
abstract class ServerExchange implements Exchange {
    private static final int BATCH_BYTES = 64 << 10;
    private static final int OVERHEAD_BYTES = 512;

    final long startSecond;

    private final Caller caller;
    private final String method;
    private String target;
    private Headers headers;
    private Body body = new Body();
    private @Nullable HttpRequest request;
    private @Nullable Runnable onAbandoned;
    private int heldBytes;
    private boolean answered;
    private boolean complete;
    private boolean abandoned;
    private boolean left;

    /** It was handled while its connection waited its turn, since it offers a key. */
    private boolean outOfTurn;

    ServerExchange(Caller caller, String method, String target, Headers headers) {
        this.caller = caller;
        this.method = method;
        this.target = target;
        this.headers = headers;
        this.startSecond = caller.server.seconds();
        caller.noteActivity();
    }

    /** Writes an answer whose body, if it has one, is at hand. A length of -1 is left out. */
    abstract void writeWhole(int status, Headers headers, int length, byte[] body);

    /** Whether {@link #writeAtOnce} can take a body of that length now. */
    boolean fitsAtOnce(int length) {
        return false;
    }

    /** Writes an answer whose body is the start of the array, which it doesn't keep. */
    void writeAtOnce(int status, Headers headers, byte[] bytes, int length) {
        writeWhole(status, headers, length, Arrays.copyOf(bytes, length));
    }

    abstract void writeStreamHead(int status, Headers headers);

    /** Runs {@code more} once the caller has room again, unless these bytes are the last. */
    abstract void writeBatch(ByteBuf bytes, boolean last, Runnable more);

    /** Counts the request against the server's memory for as long as the handler hasn't got it. */
    final void holdMemory() {
        if (!abandoned) {
            setHeld(OVERHEAD_BYTES + target.length() + headers.weightBytes() + 2 * body.size());
        }
    }

    /** Returns false, and takes nothing, if the body would be too large. */
    final boolean append(ByteBuf piece) {
        boolean fits = body.size() + piece.readableBytes() <= caller.server.maxBodyBytes;
        if (fits) {
            if (!caller.isVouchedFor() && offersKey()) {
                caller.noteKeyedBody(piece.readableBytes());
            }
            body.append(piece);
        }
        return fits;
    }

    final HttpRequest toRequest() {
        return HttpRequest.of(method, target, headers, body.toBytes());
    }

    final void dispatch() {
        if (caller.lacksTls()) {
            refuse(Unreadable.PLAIN_TEXT);
            return;
        }
        caller.noteRequest(target);
        if (caller.mustPostpone() && !offersKey()) {
            holdMemory();
            caller.postpone(this::handle);
        } else {
            outOfTurn = caller.mustPostpone();
            handle();
        }
    }

    private void handle() {
        setHeld(0);
        if (abandoned) {
            return;
        }
        request = toRequest();
        if (caller.server.hasRoomFor(caller) || caller.server.isReserved(target)) {
            caller.server.loop.guard(() -> caller.server.handler.handle(this));
        } else {
            refuse(Unreadable.NO_ROOM);
        }
    }

    final void refuse(Unreadable why) {
        setHeld(0);
        caller.server.loop.guard(() -> respond(caller.server.handler.refuse(why.status(), why.cause())));
    }

    final void abandon() {
        setHeld(0);
        noteLeaving();
        abandoned |= !complete;
    }

    /** The caller may have gone. The handler hears of that, but an answer is still sent. */
    final void noteLeaving() {
        if (!complete && !left) {
            left = true;
            if (onAbandoned != null) {
                caller.server.loop.execute(onAbandoned);
            }
        }
    }

    final boolean isRead() {
        return method.equals("GET") || isHead();
    }

    @Override
    public final HttpRequest request() {
        return Objects.requireNonNull(request);
    }

    @Override
    public final void forgetRequest() {
        request = null;
        onAbandoned = null;
        target = "";
        headers = Headers.NONE;
        body = new Body();
    }

    @Override
    public final void respond(HttpResponse response) {
        if (answerMustWait()) {
            postponeAnswer(response.body().length, () -> respond(response));
        } else if (beginAnswer()) {
            complete = true;
            byte[] content = response.body();
            // A length in a 304 would have to be that of the body which it leaves out.
            int length = response.status() == HttpResponse.NOT_MODIFIED ? -1 : content.length;
            writeWhole(response.status(), response.headers(), length, isHead() ? HttpRequest.NO_BODY : content);
            countUnsent(length);
        }
    }

    @Override
    public final void respond(int status, Headers fields, byte[] bytes, int length) {
        if (abandoned || isHead() || answerMustWait() || !fitsAtOnce(length)) {
            Exchange.super.respond(status, fields, bytes, length);
        } else if (beginAnswer()) {
            complete = true;
            writeAtOnce(status, fields, bytes, length);
            countUnsent(length);
        }
    }

    @Override
    public final void stream(int status, Headers fields, Iterator<byte[]> chunks) {
        if (answerMustWait()) {
            postponeAnswer(0, () -> stream(status, fields, chunks));
            return;
        }
        if (!beginAnswer()) {
            return;
        }
        if (isHead()) {
            complete = true;
            writeWhole(status, fields, -1, HttpRequest.NO_BODY);
        } else {
            writeStreamHead(status, fields);
            pump(chunks);
        }
    }

    @Override
    public final Pieces respondInPieces(int status, Headers fields) {
        if (answerMustWait() || isHead()) {
            return Exchange.super.respondInPieces(status, fields);
        }
        if (beginAnswer()) {
            writeStreamHead(status, fields);
        }
        return new QueuedPieces();
    }

    @Override
    public final void onAbandoned(Runnable task) {
        onAbandoned = task;
        if (left) {
            caller.server.loop.execute(task);
        }
    }

    @Override
    public final void vouch() {
        caller.vouch();
    }

    @Override
    public final boolean isVouchedFor() {
        return caller.isVouchedFor();
    }

    @Override
    public final void closeConnection() {
        caller.outflow.abort();
    }

    private void pump(Iterator<byte[]> chunks) {
        if (abandoned || !caller.channel.isOpen()) {
            return;
        }
        ByteBuf batch = caller.channel.alloc().ioBuffer();
        while (batch.readableBytes() < BATCH_BYTES && chunks.hasNext()) {
            batch.writeBytes(chunks.next());
        }
        complete = !chunks.hasNext();
        writeBatch(batch, complete, () -> caller.server.loop.execute(() -> pump(chunks)));
    }

    /** A false key leaves the connection resting. With its answer sent it would look free, and a proxy would put an order on it. */
    private boolean answerMustWait() {
        return outOfTurn && !abandoned && caller.mustPostpone();
    }

    private void postponeAnswer(int bytes, Runnable answer) {
        caller.postpone(() -> {
            outOfTurn = false;
            setHeld(0);
            caller.server.loop.guard(answer);
        });
        setHeld(OVERHEAD_BYTES + bytes);
    }

    private boolean beginAnswer() {
        if (answered) {
            throw new IllegalStateException("a request was answered twice");
        }
        answered = true;
        return !abandoned && caller.channel.isOpen();
    }

    /** The flush counts unsent bytes too, but one turn's large answers could use up the direct memory before it. */
    private void countUnsent(int answerBytes) {
        if (answerBytes > ReadRate.SMALL_BYTES) {
            caller.holdUnsent();
        }
    }

    private boolean offersKey() {
        return headers.get("authorization") != null;
    }

    private boolean isHead() {
        return method.equals("HEAD");
    }

    private void setHeld(int bytes) {
        int change = bytes - heldBytes;
        heldBytes = bytes;
        caller.hold(change);
    }

    /** A stream takes one batch at a time, so the pieces that come meanwhile leave together. */
    private final class QueuedPieces implements Pieces {
        private final List<byte[]> waiting = new ArrayList<>();
        private boolean writing;
        private boolean ended;

        @Override
        public void write(byte[] piece, boolean last) {
            waiting.add(piece);
            ended = last;
            if (!writing) {
                writeWaiting();
            }
        }

        private void writeWaiting() {
            writing = !waiting.isEmpty();
            if (writing && !abandoned && caller.channel.isOpen()) {
                ByteBuf bytes = Unpooled.wrappedBuffer(waiting.toArray(byte[][]::new));
                waiting.clear();
                complete = ended;
                writeBatch(bytes, complete, this::writeWaiting);
            }
        }
    }
}
