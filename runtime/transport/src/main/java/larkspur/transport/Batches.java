package larkspur.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Serves {@code POST /v1/batch} for an adapter. Its handler gets each call as if it had come alone, and each answer leaves as soon as it is given. */
public final class Batches implements HttpHandler {
    /** By which an adapter declares that it serves batches. */
    public static final String ABILITY = "batch";

    /** The second asks nginx to pass each line on at once. */
    private static final Headers HEADERS = BatchLines.TEXT.with("x-accel-buffering", "no");

    private final HttpHandler next;

    public Batches(HttpHandler next) {
        this.next = next;
    }

    @Override
    public void handle(Exchange exchange) {
        HttpRequest request = exchange.request();
        if (!request.path().equals(BatchLines.PATH) || !request.method().equals("POST")) {
            next.handle(exchange);
            return;
        }
        List<HttpRequest> calls;
        try {
            calls = BatchLines.read(request);
        } catch (IllegalArgumentException flaw) {
            exchange.respond(new HttpResponse(400, BatchLines.TEXT, (flaw.getMessage() + "\n").getBytes(UTF_8)));
            return;
        }
        Batch batch = new Batch(exchange, calls.size());
        for (int index = 0; index < calls.size(); index++) {
            next.handle(batch.new Call(index, calls.get(index)));
        }
    }

    @Override
    public HttpResponse refuse(int status, String cause) {
        return next.refuse(status, cause);
    }

    private static final class Batch {
        private final Exchange exchange;
        private final Exchange.Pieces answer;
        private final List<Call> watching = new ArrayList<>();
        private int unanswered;

        Batch(Exchange exchange, int calls) {
            this.exchange = exchange;
            this.answer = exchange.respondInPieces(200, HEADERS);
            this.unanswered = calls;
        }

        private void abandon() {
            List<Call> told = List.copyOf(watching);
            watching.clear();
            told.forEach(Call::abandon);
        }

        private final class Call implements Exchange {
            private final int index;
            private final HttpRequest request;
            private @Nullable Runnable onAbandoned;
            private boolean answered;

            Call(int index, HttpRequest request) {
                this.index = index;
                this.request = request;
            }

            @Override
            public HttpRequest request() {
                return request;
            }

            @Override
            public void respond(HttpResponse response) {
                if (answered) {
                    throw new IllegalStateException("a call was answered twice");
                }
                answered = true;
                byte[] head = (index + " " + response.status() + " ").getBytes(US_ASCII);
                byte[] line = Arrays.copyOf(head, head.length + response.body().length + 1);
                int at = head.length;
                for (byte next : response.body()) {
                    // In JSON a line break is only ever space.
                    line[at++] = next == '\n' ? (byte) ' ' : next;
                }
                line[at] = '\n';
                answer.write(line, --unanswered == 0);
            }

            @Override
            public void stream(int status, Headers headers, Iterator<byte[]> chunks) {
                ByteArrayOutputStream body = new ByteArrayOutputStream();
                chunks.forEachRemaining(body::writeBytes);
                respond(new HttpResponse(status, headers, body.toByteArray()));
            }

            @Override
            public void onAbandoned(Runnable task) {
                onAbandoned = task;
                watching.add(this);
                if (watching.size() == 1) {
                    exchange.onAbandoned(Batch.this::abandon);
                }
            }

            private void abandon() {
                if (!answered && onAbandoned != null) {
                    onAbandoned.run();
                }
            }

            @Override
            public void closeConnection() {
                exchange.closeConnection();
            }
        }
    }
}
