package larkspur.providers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import larkspur.engine.fence.Witness;
import larkspur.spi.Fence;
import larkspur.spi.Position;
import larkspur.spi.v1.Verdict;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In the JSON here, {@code OLD} and {@code NEW} stand for two fences, and {@code AT} for a position. */
class HttpWitnessTest {
    private static final Fence OLD = new Fence(0, 1, 7);
    private static final Fence NEW = new Fence(0, 2, 8);
    private static final Position AT = new Position(OLD, 3, 4);
    private static final Witness.Installation INSTALLATION =
            new Witness.Installation("a/s1", NEW, List.of(OLD), true, Optional.of(AT));

    private final List<HttpRequest> sent = new ArrayList<>();
    private final List<Object> answers = new ArrayList<>();

    @Test
    void aFenceIsInstalledOrRefused() {
        answering(200, "{'fence':NEW}").install(INSTALLATION, answers::add);
        answering(412, "{'fence':OLD,'highest':AT}").install(INSTALLATION, answers::add);
        answering(412, "{'fence':null}").install(INSTALLATION, answers::add);

        assertThat(new String(sent.getFirst().body(), UTF_8))
                .isEqualTo(json("{'caller':'a/s1','fence':NEW,'replaces':[OLD,''],'up_to':AT}"));
        assertThat(answers)
                .containsExactly(
                        new Witness.Installed(),
                        new Witness.Refused(Optional.of(OLD), Optional.of(AT)),
                        new Witness.Refused(Optional.empty(), Optional.empty()));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "200 | {'fence':OLD} | fence is not the one that was sent",
                "200 | {} | fence is not the one that was sent",
                "200 | <html> | can't be read",
                "412 | {'message':'precondition failed'} | fence is missing",
                "412 | {'fence':'7'} | fence is not in the form",
                "412 | {'fence':[OLD]} | fence is a list instead of a string",
                "404 | {} | The adapter must serve it",
                "503 | {'fence':NEW} | was answered 503"
            })
    void anyOtherAnswerNeitherInstallsNorRefusesAFence(int status, String body, String error) {
        answering(status, body).install(INSTALLATION, answers::add);
        assertFailed(error);
    }

    @Test
    void anAdapterDeclaresItselfUnlessItIsOfAnEarlierRelease() {
        answering(200, "{'id':'a-1','abilities':['memo','wings'],'new':1}").describe(answers::add);
        answering(200, "{'id':'a-1','abilities':[]}").describe(answers::add);
        answering(404, "").describe(answers::add);

        assertThat(answers)
                .containsExactly(
                        new Witness.Declaration("a-1", Set.of("memo", "wings")),
                        new Witness.Declaration("a-1", Set.of()),
                        new Witness.Undeclared());
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "200 | <html> | can't be read",
                "200 | {'abilities':[]} | id is not",
                "200 | {'id':'a b','abilities':[]} | id is not",
                "200 | {'id':'a','abilities':'memo'} | abilities is not a list",
                "503 | {'id':'a','abilities':[]} | was answered 503"
            })
    void aFlawedDeclarationCountsForNothing(int status, String body, String error) {
        answering(status, body).describe(answers::add);
        assertFailed(error);
    }

    @Test
    void callsAreListedByThePage() {
        answering(
                        200,
                        "{'calls':[{'position':AT,'order':'o','customer':'c','key':'k','operation':'authorize','amount':5,"
                                + "'currency':'USD','client_key_digest':'ab','verdict':{'result':'declined'},'new':[]},"
                                + "{'position':AT,'order':'o','customer':'c','key':'n','operation':'void','amount':null,"
                                + "'reason':'cancelled','memo':'bWVtbw','verdict':null}],'next_cursor':17}")
                .calls("a/s1", Optional.of(AT), "x y&", answers::add);
        answering(200, "{'calls':[],'next_cursor':null}").calls("a/s1", Optional.empty(), "", answers::add);
        answering(410, "").calls("a/s1", Optional.empty(), "", answers::add);

        assertThat(sent.getFirst().target()).isEqualTo("/v1/calls?caller=a%2Fs1&after=" + AT + "&cursor=x%20y%26");
        Verdict declined = Verdict.newBuilder().setResult("declined").build();
        List<Witness.HeardCall> calls = List.of(
                new Witness.HeardCall(
                        AT, "o", "c", "k", "authorize", 5, "USD", "ab", "", ByteString.EMPTY, Optional.of(declined)),
                new Witness.HeardCall(
                        AT,
                        "o",
                        "c",
                        "n",
                        "void",
                        0,
                        "",
                        "",
                        "cancelled",
                        ByteString.copyFromUtf8("memo"),
                        Optional.empty()));
        assertThat(answers)
                .containsExactly(
                        new Witness.Page(calls, "17"), new Witness.Page(List.of(), ""), new Witness.Forgotten());
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "{} | calls is missing",
                "{'calls':null} | calls is missing",
                "{'calls':{}} | calls is an object instead of a list",
                "{'calls':[],'next_cursor':{'id':1}} | next_cursor is an object instead of a string",
                "{'calls':[{'position':AT,'order':'o','key':'k','operation':'void'}]} | customer is missing",
                "{'calls':[{'position':AT,'order':'o','customer':'c','key':'k','operation':'capture','amount':19.99}]} | amount is not",
                "{'calls':[{'verdict':'captured'}]} | verdict is a string instead of an object"
            })
    void aPageThatIsNotWholeIsNotTaken(String body, String error) {
        answering(200, body).calls("a/s1", Optional.empty(), "", answers::add);
        assertFailed(error);
    }

    @Test
    void fencesAreListedPastAnyCache() {
        answering(
                        200,
                        "{'fences':[{'caller':'a','fence':OLD,'highest':AT},{'caller':'b','fence':NEW,'highest':''},{'caller':'c'}]}")
                .fences("a/", answers::add);

        assertThat(sent.getFirst().headers().get("cache-control")).isEqualTo("no-cache");
        assertThat(answers)
                .containsExactly(new Witness.Fences(List.of(
                        new Witness.CallerFence("a", OLD, Optional.of(AT), 0),
                        new Witness.CallerFence("b", NEW, Optional.empty(), 0))));
    }

    private void assertFailed(String error) {
        assertThat(answers)
                .singleElement()
                .isInstanceOfSatisfying(
                        Witness.Failed.class,
                        failed -> assertThat(failed.error()).contains(error));
    }

    private Witness answering(int status, String body) {
        return new HttpWitness(
                (request, _, callback) -> {
                    sent.add(request);
                    callback.accept(HttpResponse.of(
                            status, "application/json", json(body).getBytes(UTF_8)));
                },
                Duration.ofSeconds(1));
    }

    private static String json(String text) {
        return text.replace("OLD", "'" + OLD + "'")
                .replace("NEW", "'" + NEW + "'")
                .replace("AT", "'" + AT + "'")
                .replace('\'', '"');
    }
}
