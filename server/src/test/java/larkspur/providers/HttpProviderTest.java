package larkspur.providers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import larkspur.engine.calls.Provider;
import larkspur.engine.calls.Provider.Answer;
import larkspur.engine.fence.Origin;
import larkspur.events.CallRequest;
import larkspur.events.Decision;
import larkspur.events.Operation;
import larkspur.events.OrderRef;
import larkspur.events.v1.Address;
import larkspur.events.v1.Basket;
import larkspur.events.v1.Line;
import larkspur.platform.Buckets;
import larkspur.spi.Call;
import larkspur.spi.CallKey;
import larkspur.spi.Fence;
import larkspur.spi.Subject;
import larkspur.spi.v1.Verdict;
import larkspur.transport.Headers;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;

@Isolated // Some tests read the log, which all share.
class HttpProviderTest {
    private static final Origin ORIGIN = new Origin("caller", "position");
    private static final Basket BASKET = Basket.newBuilder()
            .addLines(Line.newBuilder().setSku("TEA\"POT").setQuantity(2).setUnitPrice(5))
            .setShipTo(Address.newBuilder()
                    .setName("Zoë")
                    .setLine1("1 St")
                    .setCity("X")
                    .setPostalCode("1")
                    .setCountry("US"))
            .build();
    private static final OrderRef REF = OrderRef.of("c1", 1);
    private static final Subject ORDER = new Subject(REF.key());
    private static final Call AUTHORIZE = call(Operation.AUTHORIZE, CallRequest.toPay(10, "USD", "tok_1"));

    static {
        ORDER.learn(BASKET.toByteString(), "");
    }

    private final List<HttpRequest> sent = new ArrayList<>();
    private final List<Answer> answers = new ArrayList<>();

    @Test
    void theRegionIsATraitOnlyWhereAGateHasSeveral() {
        List<HttpClient> regions = List.of((_, _, _) -> {}, (_, _, _) -> {});
        Provider both = new HttpProvider("payment", regions, Duration.ofSeconds(1));
        Provider one = new HttpProvider("payment", regions, regions.size(), List.of(0), Duration.ofSeconds(1), () -> 6);

        Set<Integer> added = new HashSet<>();
        for (int customer = 0; customer < 20; customer++) {
            Subject order = new Subject(OrderRef.of("c" + customer, 1).key());
            order.learn(BASKET.toByteString(), "");
            assertThat(one.traitsOf(order, AUTHORIZE)).hasSize(3);
            Arrays.stream(both.traitsOf(order, AUTHORIZE)).skip(3).forEach(added::add);
        }
        assertThat(added).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {"Thu, 01 Jan 1970 00:00:09 GMT; false", "Thu, 01 Jan 1970 00:00:10 GMT; true", "soon; false"})
    void theDateOfABlockedCallTellsWhetherItWasLate(String date, boolean late) {
        answering(new HttpResponse(200, Headers.of("date", date), "{\"result\":\"blocked\"}".getBytes(UTF_8)))
                .send(ORDER, call(Operation.BOOK, CallRequest.onHoldUntil(10_000)), ORIGIN, answers::add);
        assertThat(answers).containsExactly(new Provider.Blocked(late));
    }

    @Test
    void theLargestMemoGoesOutWithItsCallAndComesBackInALookUp() {
        byte[] bytes = new byte[CallRequest.MOST_MEMO_BYTES];
        new Random(1).nextBytes(bytes);
        ByteString memo = ByteString.copyFrom(bytes);
        CallRequest note = CallRequest.toNote(Decision.SHIPMENT, ByteString.EMPTY, false);
        answering(new HttpClient.NotSent("down"))
                .send(ORDER, call(Operation.UNBOOK, note.withMemo(memo)), ORIGIN, _ -> {});
        String spelt = JsonMapper.shared()
                .readTree(sent.getFirst().body())
                .required("memo")
                .asString();
        assertThat(spelt).matches("[A-Za-z0-9_-]{4096}");

        String entries = String.join(
                ",",
                Collections.nCopies(40, "{'key':'k','operation':'unbook','result':'nothing','memo':'" + spelt + "'}"));
        String body = "{'verdicts':[%s],'unanswered':[%s]}"
                .formatted(entries, entries)
                .replace('\'', '"');
        answering(new HttpResponse(200, Headers.NONE, body.getBytes(UTF_8))).lookUp(ORDER, answers::add);
        Provider.Listed listed = (Provider.Listed) answers.getFirst();
        assertThat(listed.verdicts()).hasSize(40).map(Verdict::getMemo).containsOnly(memo);
        assertThat(listed.unanswered()).hasSize(40).map(Verdict::getMemo).containsOnly(memo);
        assertThatIllegalArgumentException().isThrownBy(() -> note.withMemo(memo.concat(ByteString.copyFromUtf8("1"))));
    }

    @Test
    void eachProviderIsToldOnlyWhatItNeeds() {
        Provider provider = answering(new HttpClient.NotSent("down"));
        provider.send(ORDER, AUTHORIZE, ORIGIN, answers::add);
        provider.send(ORDER, call(Operation.BOOK, CallRequest.onHoldUntil(0)), ORIGIN, answers::add);
        provider.send(
                ORDER,
                call(Operation.CAPTURE, CallRequest.toPay(0, "USD", "").aimedAt(new CallKey(1, "k0"))),
                ORIGIN,
                answers::add);
        provider.close(ORDER, AUTHORIZE, ORIGIN, answers::add);

        assertThat(sent)
                .map(request -> request.path() + " "
                        + new String(request.body(), UTF_8)
                                .replace(REF.id(), "o1")
                                .replace('"', '\''))
                .containsExactly(
                        "/v1/authorize {'order':'o1','customer':'c1','amount':10,'currency':'USD','payment_token':'tok_1',"
                                + "'skus':['TEA\\'POT']}",
                        "/v1/book {'order':'o1','customer':'c1','lines':[{'sku':'TEA\\'POT','quantity':2}],"
                                + "'dispatch_to':{'name':'Zoë','line1':'1 St','city':'X','postal_code':'1','country':'US'}}",
                        "/v1/capture {'order':'o1','customer':'c1','of':'k0','amount':0,'currency':'USD'}",
                        "/v1/lookup {'order':'o1','customer':'c1','close':'k1','cursor':''}");
        assertThat(sent.getFirst().headers().get("idempotency-key")).isEqualTo("k1");
        assertThat(answers).hasSize(4).allMatch(Provider.Refused.class::isInstance);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "{'code':'down','not_executed':'k1'} | false",
                "{'not_executed':'k0'} | true",
                "{'not_executed':true} | true",
                "{'not_executed':'k1' | true",
                "{} | true",
                "<html> | true"
            })
    void aRefusalIsCertainOnlyIfItNamesTheKey(String body, boolean inDoubt) {
        for (int status : List.of(400, 429, 503)) {
            answering(response(status, body)).send(ORDER, AUTHORIZE, ORIGIN, answers::add);
        }
        String down = "/v1/authorize was answered 503";
        assertThat(answers)
                .containsExactly(
                        new Provider.Invalid("/v1/authorize was answered 400", inDoubt),
                        new Provider.Throttled(inDoubt),
                        inDoubt ? new Provider.InDoubt(down) : new Provider.Refused(down));
    }

    @Test
    void aRefusalsCodeIsShownUnlessItIsFreeTextOrTheToken() {
        for (String code : List.of(
                "card_gone", "No such card", "bad_" + CallRequest.in(AUTHORIZE).paymentToken())) {
            answering(response(400, "{'not_executed':'k1','refusal_code':'" + code + "'}"))
                    .send(ORDER, AUTHORIZE, ORIGIN, answers::add);
        }
        String error = "/v1/authorize was answered 400";
        assertThat(answers)
                .containsExactly(
                        new Provider.Invalid(error + " with the code card_gone", false),
                        new Provider.Invalid(error, false),
                        new Provider.Invalid(error, false));
    }

    @Test
    void a409CountsTowardParkingOnlyIfItNamesItsKey() {
        answering(response(409, "{'not_executed':'k1'}")).send(ORDER, AUTHORIZE, ORIGIN, answers::add);
        answering(response(409, "{'not_executed':'k2'}")).send(ORDER, AUTHORIZE, ORIGIN, answers::add);
        assertThat(answers).hasExactlyElementsOfTypes(Provider.Unusable.class, Provider.InDoubt.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {422, 500, 502})
    void otherStatusesAreInDoubtWhateverTheySay(int status) {
        answering(response(status, "{'not_executed':'k1'}")).send(ORDER, AUTHORIZE, ORIGIN, answers::add);
        assertThat(answers).hasExactlyElementsOfTypes(Provider.InDoubt.class);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'other':1",
                "'expires_at':null",
                "'expiresAt':'2027-01-12T09:30:00Z'",
                "'expires_at':1799746200",
                "'expires_at':'2027-01-12T09:30:00'",
                "'expires_at':'1970-01-01T00:00:00Z'",
                "'expires_at':{'seconds':1799746200}",
                "'expires_at':'soon'",
                "'expires_at':''",
                "'expires_at':'2027-02-30T00:00:00Z'"
            })
    void aHoldWithNoReadableEndIsNotTakenAndTheFieldIsNamed(String field) {
        String verdict = "{'key':'k1','result':'authorized'," + field + "}";
        answering(response(200, verdict)).send(ORDER, AUTHORIZE, ORIGIN, answers::add);
        Provider listing = answering(response(200, "{'verdicts':[" + verdict + "]}"));
        listing.close(ORDER, AUTHORIZE, ORIGIN, answers::add);
        listing.lookUp(ORDER, answers::add);
        assertThat(answers)
                .hasExactlyElementsOfTypes(Provider.InDoubt.class, Provider.Unusable.class, Provider.Unusable.class)
                .allMatch(answer -> answer.toString().contains("expires_at"));
    }

    @ParameterizedTest
    @CsvSource({
        "authorized, 1970-01-01T00:00:01.234567890123Z, 1234",
        "authorized, 1970-01-01t01:00:01.5+01:00, 1500",
        "authorized, 1972-06-30T23:59:60Z, 78796800000",
        "declined, '', 0"
    })
    void anyTimeOfRfc3339IsReadAndOnlyAHoldNeedsOne(String result, String time, long millis) {
        answering(response(200, "{'result':'" + result + "','expires_at':'" + time + "'}"))
                .send(ORDER, AUTHORIZE, ORIGIN, answers::add);
        assertThat(answers)
                .containsExactly(new Provider.Decided(Verdict.newBuilder()
                        .setResult(result)
                        .setExpiresAt(millis)
                        .build()));
    }

    @ParameterizedTest
    @CsvSource({"256, true", "257, false"})
    void aBookingStandsHoweverLongItsTrackingNumber(int letters, boolean kept) {
        String number = "é".repeat(letters);
        String verdict = "{'key':'k1','result':'booked','tracking_number':'" + number + "'}";
        answering(response(200, verdict)).send(ORDER, AUTHORIZE, ORIGIN, answers::add);
        answering(response(200, "{'verdicts':[" + verdict + "]}")).close(ORDER, AUTHORIZE, ORIGIN, answers::add);
        assertThat(answers)
                .hasSize(2)
                .containsOnly(new Provider.Decided(Verdict.newBuilder()
                        .setResult("booked")
                        .setReceipt(kept ? number : "")
                        .build()));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "null",
                "{}",
                "[]",
                "{'result':",
                "<html>",
                "{'result':{'result':'authorized'}}",
                "{'result':'authorized','verdicts':[]} and more",
                "{'result':'authorized','verdicts':[]",
                "{'other':{'result':'authorized','verdicts':[]}}",
                "{'verdicts':null}",
                "{'verdicts':[null]}",
                "{'verdicts':[{}]}"
            })
    void anUnreadableAnswerLeavesTheCallInDoubt(String body) {
        answering(response(200, body)).send(ORDER, AUTHORIZE, ORIGIN, answers::add);
        answering(response(200, body)).close(ORDER, AUTHORIZE, ORIGIN, answers::add);
        assertThat(answers).hasExactlyElementsOfTypes(Provider.InDoubt.class, Provider.Unusable.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"result", "key", "operation"})
    void anOversizedFieldLeavesTheCallInDoubt(String field) {
        String verdict = "{'key':'k1','result':'booked','" + field + "':'" + "é".repeat(128) + "'}";
        answering(response(200, verdict)).send(ORDER, AUTHORIZE, ORIGIN, answers::add);
        answering(response(200, "{'verdicts':[" + verdict + "]}")).close(ORDER, AUTHORIZE, ORIGIN, answers::add);
        String error = "the answer's " + field + " is larger than 255 bytes";
        assertThat(answers).containsExactly(new Provider.InDoubt(error), new Provider.Unusable(error));
    }

    @Test
    void callsAndClosingsTellTheirOriginAndPlainLookUpsDoNot() {
        Provider provider = answering(new HttpClient.NotSent("down"));
        provider.send(ORDER, AUTHORIZE, ORIGIN, answers::add);
        provider.close(ORDER, AUTHORIZE, new Origin("caller", "later"), answers::add);
        provider.closeAndLookUp(ORDER, "key", new Origin("other", "later"), answers::add);
        provider.lookUp(ORDER, answers::add);
        assertThat(sent)
                .map(request -> request.headers().get("caller") + " "
                        + request.headers().get("position"))
                .containsExactly("caller position", "caller later", "other later", "null null");
    }

    @Test
    void a412CountsOnlyIfItNamesTheFence() {
        Fence fence = new Fence(1, 2, 3);
        answering(response(412, "{'fence':'" + fence + "','not_executed':'k1'}"))
                .send(ORDER, AUTHORIZE, ORIGIN, answers::add);
        answering(response(412, "{'fence':null}")).send(ORDER, AUTHORIZE, ORIGIN, answers::add);
        answering(response(412, "{'fence':'" + fence + "'}")).close(ORDER, AUTHORIZE, ORIGIN, answers::add);
        answering(response(412, "{'not_executed':'k1'}")).send(ORDER, AUTHORIZE, ORIGIN, answers::add);
        assertThat(answers)
                .containsExactly(
                        new Provider.Fenced(Optional.of(fence), false),
                        new Provider.Fenced(Optional.empty(), true),
                        new Provider.Fenced(Optional.of(fence), false),
                        new Provider.InDoubt("/v1/authorize was answered 412, but the answer's fence is missing"));
    }

    @Test
    void aNoteTellsItsReasonAndTheDigestOfTheClientsKey() {
        CallRequest note = CallRequest.toNote(Decision.CANCELLED, ByteString.fromHex("0aff"), false);
        answering(new HttpClient.NotSent("down")).send(ORDER, call(Operation.VOID, note), ORIGIN, answers::add);
        assertThat(new String(sent.getFirst().body(), UTF_8).replace('"', '\''))
                .endsWith(",'client_key_digest':'0aff','reason':'cancelled'}");
    }

    @Test
    void aLookUpListsNotesAndCallsWithoutAVerdict() {
        answering(response(
                        200,
                        "{'verdicts':[{'key':'n','operation':'void','result':'nothing','reason':'dismissed'}],"
                                + "'unanswered':[{'key':'c','operation':'capture'}]}"))
                .lookUp(ORDER, answers::add);
        Verdict.Builder note = Verdict.newBuilder()
                .setKey("n")
                .setOperation("void")
                .setResult("nothing")
                .setReason("dismissed");
        Verdict.Builder capture = Verdict.newBuilder().setKey("c").setOperation("capture");
        assertThat(answers).containsExactly(new Provider.Listed(List.of(note.build()), List.of(capture.build())));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "92612999998771000123456789 | 92612999998771000123456789 | ",
                "null | | ",
                "['A1'] | | a list",
                "{'id':'A1'} | | an object",
                "false | | a boolean"
            })
    void aTrackingNumberThatIsANumberIsKeptAndAnotherTypeIsNamedInTheLog(String json, String kept, String type) {
        ListAppender<ILoggingEvent> log = new ListAppender<>();
        Logger logger = (Logger) LoggerFactory.getLogger(AnswerReader.class);
        log.start();
        logger.addAppender(log);
        answering(response(200, "{'result':'booked','tracking_number':" + json + "}"))
                .send(ORDER, AUTHORIZE, ORIGIN, answers::add);
        logger.detachAppender(log);

        assertThat(answers)
                .containsExactly(new Provider.Decided(Verdict.newBuilder()
                        .setResult("booked")
                        .setReceipt(kept == null ? "" : kept)
                        .build()));
        assertThat(log.list)
                .hasSize(type == null ? 0 : 1)
                .allMatch(line -> line.getFormattedMessage().contains("tracking_number is " + type));
    }

    @ParameterizedTest
    @ValueSource(strings = {"result", "key", "operation", "reason"})
    void aNeededFieldOfTheWrongTypeIsNamedInTheError(String field) {
        String verdict = "{'key':'k1','result':'booked','" + field + "':true}";
        answering(response(200, "{'verdicts':[" + verdict + "]}")).close(ORDER, AUTHORIZE, ORIGIN, answers::add);
        assertThat(answers)
                .containsExactly(new Provider.Unusable("the answer's " + field + " is a boolean instead of a string"));
    }

    @Test
    void aLookUpWhoseKeyIsRefusedCountsAsAnOutageAndNamesTheOption() {
        answering(response(401, "{}")).close(ORDER, AUTHORIZE, ORIGIN, answers::add);
        assertThat(answers)
                .singleElement()
                .isInstanceOf(Provider.InDoubt.class)
                .asString()
                .contains("--payment-key");
    }

    @Test
    void aKeyIsFoundBehindAnyNumberOfVerdicts() {
        String verdict = "{'key':'k0','result':'declined'}";
        answering(response(200, "{'verdicts':[" + (verdict + ",").repeat(5000) + "{'key':'k1','result':'captured'}]}"))
                .close(ORDER, AUTHORIZE, ORIGIN, answers::add);
        assertThat(answers)
                .containsExactly(new Provider.Decided(
                        Verdict.newBuilder().setResult("captured").build()));
    }

    @Test
    void aLookUpIsReadToItsLastPageUnlessItsPagesGoRound() {
        String first =
                "{'verdicts':[{'key':'k0','result':'declined'}],'unanswered':[{'key':'k1','operation':'capture'}],'next_cursor':'2'}";
        String last = "{'verdicts':[{'key':'k1','result':'captured','amount':'600'}]}";
        HttpClient paging = (request, _, callback) -> callback.accept(
                response(200, new String(request.body(), UTF_8).contains("\"cursor\":\"2\"") ? last : first));
        new HttpProvider("payment", List.of(paging), Duration.ofSeconds(1)).lookUp(ORDER, answers::add);
        answering(response(200, first)).close(ORDER, AUTHORIZE, ORIGIN, answers::add);

        Provider.Listed listed = (Provider.Listed) answers.getFirst();
        assertThat(listed.verdicts())
                .map(verdict -> verdict.getKey() + " " + verdict.getAmount())
                .containsExactly("k0 0", "k1 600");
        assertThat(listed.unanswered()).isEmpty();
        assertThat(answers.getLast()).isInstanceOf(Provider.Unusable.class);
    }

    @Test
    void closingAdoptsOnlyTheVerdictOfItsOwnKey() {
        String other = "{'key':'k0','result':'declined'}";
        String own = "{'key':'k1','result':'authorized','expires_at':'1970-01-01T00:00:01Z','new_field':1}";
        answering(response(200, "{'verdicts':[" + other + "]}")).close(ORDER, AUTHORIZE, ORIGIN, answers::add);
        answering(response(200, "{'verdicts':[" + other + "," + own + "]}"))
                .close(ORDER, AUTHORIZE, ORIGIN, answers::add);
        assertThat(answers)
                .containsExactly(
                        new Provider.Blocked(),
                        new Provider.Decided(Verdict.newBuilder()
                                .setResult("authorized")
                                .setExpiresAt(1000)
                                .build()));
    }

    @Test
    void aCustomersCallsGoToOneRegionAndAPingPassesIfAnyOfItsRegionsDoes() {
        List<Integer> asked = new ArrayList<>();
        List<HttpClient> regions = IntStream.range(0, 8)
                .<HttpClient>mapToObj(region -> (_, _, callback) -> {
                    asked.add(region);
                    callback.accept(response(region == 1 ? 200 : 503, "{}"));
                })
                .toList();
        Provider provider =
                new HttpProvider("payment", regions, regions.size(), List.of(0, 1, 2), Duration.ofSeconds(1), () -> 6);
        provider.send(ORDER, AUTHORIZE, ORIGIN, answers::add);
        provider.close(ORDER, AUTHORIZE, ORIGIN, answers::add);
        List<Boolean> pings = new ArrayList<>();
        provider.ping(Operation.AUTHORIZE, pings::add);
        new HttpProvider("payment", regions, regions.size(), List.of(2, 3), Duration.ofSeconds(1), () -> 6)
                .ping(Operation.AUTHORIZE, pings::add);

        int own = Buckets.shardOf(Buckets.of("c1"), 8);
        assertThat(own).isPositive();
        assertThat(asked).containsExactly(own, own, 0, 1, 2, 2, 3);
        assertThat(pings).containsExactly(true, false);
    }

    private Provider answering(HttpClient.Result result) {
        HttpClient client = (request, _, callback) -> {
            sent.add(request);
            callback.accept(result);
        };
        return new HttpProvider("payment", List.of(client), Duration.ofSeconds(1));
    }

    private static HttpResponse response(int status, String body) {
        return HttpResponse.of(
                status, "application/json", body.replace('\'', '"').getBytes(UTF_8));
    }

    private static Call call(Operation operation, CallRequest request) {
        return new Call(operation, request, new CallKey(1, "k1"), 0, false, 0);
    }
}
