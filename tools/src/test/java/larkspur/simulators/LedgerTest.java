package larkspur.simulators;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LedgerTest {
    private final Rig payment = new Rig(Provider.PAYMENT);

    @Test
    void writesTheDocumentedLines() {
        payment.authorize("k1");
        payment.pass(0.25);
        payment.faults("{'fault':'hang'}");
        payment.close("k1");
        assertThat(payment.get("/sim/ledger").response.text()).isEqualTo("""
                {"v":1,"seq":1,"order":"o1","key":"k1","operation":"authorize","executed":true,"result":"authorized",\
                "expires_at":"2027-01-12T09:30:00.000000Z","payment_reference":"pay_2l1v3okkoesiw","replayed":false,"status":200,\
                "received_at":"2027-01-05T09:30:00.000000Z","executed_at":"2027-01-05T09:30:00.000000Z",\
                "answered_at":"2027-01-05T09:30:00.000000Z","contents":{"order":"o1","customer":"c1","amount":3998,\
                "currency":"USD","payment_token":"tok_1","skus":["TEAPOT-1"]}}
                {"v":1,"seq":2,"order":"o1","key":null,"operation":"lookup","executed":false,"result":"hung",\
                "replayed":false,"fault":"hang","status":null,"received_at":"2027-01-05T09:30:00.250000Z",\
                "executed_at":"2027-01-05T09:30:00.250000Z","answered_at":null,"contents":{"order":"o1","close":"k1"}}
                """);
    }

    @Test
    void servesALongLedgerInOrderAndOneOrderAlone() {
        assertThat(payment.ledger()).isEmpty();
        IntStream.range(0, 1000).forEach(i -> payment.authorize("o " + i % 500, "k" + i, "tok_1"));
        assertThat(payment.column("seq"))
                .isEqualTo(
                        IntStream.rangeClosed(1, 1000).mapToObj(String::valueOf).toList());
        assertThat(payment.get("/sim/ledger?order=o%207").lines())
                .containsExactly(payment.ledger().get(7), payment.ledger().get(507));
        assertThat(payment.get("/sim/ledger?order=unknown").lines()).isEmpty();
        assertThat(payment.get("/sim/ledger?ordr=1").status()).isEqualTo(400);
    }

    @Test
    void countsCallsOverARestart() {
        payment.authorize("a");
        payment.authorize("a");
        payment.get("/v1/authorize");
        payment.faults("{'fault':'refuse'}");
        payment.capture("c", "a");
        payment.restart();
        assertThat(payment.get("/sim/stats").body()).isEqualTo(Rig.json("""
                {'calls':4,'executed':{'authorize':1,'capture':0,'void':0,'refund':0},'fence_requests':0,'collapses':0,'late_answers':0,
                 'operations':{'authorize':2,'capture':1},'results':{'authorized':2,'refused':1}}"""));
    }

    @Test
    void answersNothingBeforeItIsWrittenYetDecidesOnIt() {
        SlowStore store = new SlowStore();
        Rig rig = new Rig(Provider.PAYMENT, store, 1);
        List<Rig.Sent> calls = List.of(rig.authorize("a"), rig.capture("c", "a"), rig.lookup());
        rig.pass(60);
        assertThat(calls).extracting(Rig.Sent::status).containsOnlyNulls();
        store.unconfirmed.remove().run();
        assertThat(calls).extracting(Rig.Sent::status).containsExactly(200, null, null);
        store.unconfirmed.remove().run();
        assertThat(calls.getLast().verdicts()).containsExactly("a authorized", "c captured");
        Rig.Sent stats = rig.get("/sim/stats");
        store.unconfirmed.remove().run();
        assertThat(stats.body().get("late_answers").asInt()).isEqualTo(3);
    }

    @Test
    void refusesDataThatItCannotRead() {
        Store store = new MemoryStore();
        new Rig(Provider.PAYMENT, store, 1).authorize("a");
        assertThatThrownBy(() -> new Rig(Provider.WAREHOUSE, store, 1))
                .hasMessageContaining("belongs to a payment simulator");
        store.write(sink -> sink.put(Store.Table.TOTALS, new byte[0], "{\"format\":9}".getBytes(UTF_8)), () -> {});
        assertThatThrownBy(() -> new Rig(Provider.PAYMENT, store, 1)).hasMessageContaining("format 9");
    }

    /** Shows a batch at once, and confirms it when the test says so. */
    private static final class SlowStore implements Store {
        final Queue<Runnable> unconfirmed = new ArrayDeque<>();
        private final Store rows = new MemoryStore();

        @Override
        public byte[] get(Table table, byte[] key) {
            return rows.get(table, key);
        }

        @Override
        public List<Row> scan(Table table, byte[] from, int limit) {
            return rows.scan(table, from, limit);
        }

        @Override
        public void write(Batch batch, Runnable done) {
            rows.write(batch, () -> unconfirmed.add(done));
        }
    }
}
