package larkspur.simulators;

import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import larkspur.simulators.Store.Table;
import larkspur.transport.Exchange;
import larkspur.transport.Headers;
import larkspur.transport.HttpResponse;

/** Serves this region's ledgers. An answer has every line up to the request, and none that a crash could take back. */
final class Ledgers {
    static final String JSON_LINES = "application/jsonl";

    private final Books books;

    Ledgers(Books books) {
        this.books = books;
    }

    void json(Exchange exchange) {
        serveCalls(
                exchange,
                JSON_LINES,
                new byte[0],
                calls -> lines(calls.stream().map(Calls::decode).map(Json::bytes)));
    }

    void binary(Exchange exchange) {
        serveCalls(exchange, CallStream.TYPE, CallStream.head(), CallStream::chunk);
    }

    void stock(Exchange exchange) {
        long last = books.nextSeq() - 1;
        Controls.get(
                exchange,
                () -> books.afterWritten(() -> exchange.stream(
                        200,
                        Headers.of("content-type", JSON_LINES),
                        books.chunksOf(Table.STOCK_LEDGER, 1, last)
                                .map(rows -> lines(rows.stream()))
                                .iterator())));
    }

    private void serveCalls(Exchange exchange, String type, byte[] head, Function<List<byte[]>, byte[]> format) {
        LedgerQuery query = LedgerQuery.parse(exchange.request().query());
        long last = books.nextSeq() - 1;
        Controls.get(exchange, () -> {
            if (query.order() != null) {
                ByteArrayOutputStream body = new ByteArrayOutputStream();
                body.writeBytes(head);
                body.writeBytes(format.apply(
                        books.linesOf(query.order()).stream().map(Calls::encode).toList()));
                books.afterWritten(() -> exchange.respond(HttpResponse.of(200, type, body.toByteArray())));
                return;
            }
            books.afterWritten(() -> {
                Stream<byte[]> chunks = books.chunksOf(Table.LEDGER, 1, last)
                        .map(calls -> format.apply(
                                calls.stream().filter(query::covers).toList()));
                exchange.stream(
                        200,
                        Headers.of("content-type", type),
                        Stream.concat(Stream.of(head), chunks).iterator());
            });
        });
    }

    private static byte[] lines(Stream<byte[]> lines) {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        lines.forEach(line -> {
            text.writeBytes(line);
            text.write('\n');
        });
        return text.toByteArray();
    }
}
