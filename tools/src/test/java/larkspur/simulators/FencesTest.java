package larkspur.simulators;

import static larkspur.simulators.Rig.json;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import larkspur.simulators.Rig.Sent;
import larkspur.transport.Headers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class FencesTest {
    private static final String CALLER = "shop/s1/payment";

    private final Rig rig = new Rig(Provider.PAYMENT);

    @Test
    void aCallNeedsItsCallersCurrentFence() {
        assertThat(at("a-1").authorize("k").body().get("fence").isNull()).isTrue();
        install("a", "", "");
        Sent stale = at("b-1").authorize("k");
        assertThat(stale.status()).isEqualTo(412);
        assertThat(stale.body().get("fence").asString()).isEqualTo("a");
        assertThat(stale.body().get("not_executed").asString()).isEqualTo("k");
        assertThat(at("ab-1").authorize("k").status()).isEqualTo(412);
        assertThat(at("b-1").close("k").status()).isEqualTo(412);
        assertThat(at("a-1").authorize("k").result()).isEqualTo("authorized");
        assertThat(at("b-1").authorize("k").body().has("not_executed")).isFalse();
        assertThat(at("b-1").lookup().verdicts()).containsExactly("k authorized");
        assertThat(rig.column("result"))
                .containsExactly("fenced", "fenced", "fenced", "fenced", "authorized", "fenced", "looked_up");
        assertThat(rig.column("position")).containsExactly("", "", "", "", "a-1", "", "");
    }

    @Test
    void aFenceReplacesOnlyTheExpectedOneAndOnlyIfNoLaterCallWasHeard() {
        assertThat(install("a", "x", "").status()).isEqualTo(412);
        assertThat(install("a", "", "").body()).isEqualTo(json("{'fence':'a'}"));
        at("a-5").authorize("k5");
        at("a-3").authorize("k3");
        assertThat(install("b", "", "a-9").status()).isEqualTo(412);
        JsonNode refusal = install("b", "a", "a-4").body();
        assertThat(refusal.get("fence").asString()).isEqualTo("a");
        assertThat(refusal.get("highest").asString()).isEqualTo("a-5");
        assertThat(install("b", "a", "a-5").status()).isEqualTo(200);
        at("b-6").authorize("k6");
        assertThat(install("b", "a", "a-5").status()).as("a repeat").isEqualTo(200);
        assertThat(install("c", "a", "z").status()).as("a rival").isEqualTo(412);
        assertThat(rig.get("/v1/fences?prefix=shop%2Fs1").body().get("fences"))
                .isEqualTo(json("[{'caller':'shop/s1/payment','fence':'b','highest':'b-6','renewal':0}]"));
        assertThat(rig.get("/v1/fences?prefix=shop/s2").body().get("fences")).isEmpty();
    }

    @Test
    void aCallCountsFromItsArrivalAlthoughItExecutesLater() {
        install("a", "", "");
        rig.faults("{'fault':'late','operation':'capture'}");
        at("a-2").capture("cap", "k");
        assertThat(install("b", "a", "a-1").status()).isEqualTo(412);
        assertThat(calls("a-1").get("calls"))
                .isEqualTo(json("[{'position':'a-2','order':'o1','customer':'c1','key':'cap','operation':'capture',"
                        + "'amount':3998,'currency':'USD'}]"));
        JsonNode unanswered = json("[{'key':'cap','operation':'capture'}]");
        assertThat(at("a-3").close("cap").body().get("unanswered")).isEqualTo(unanswered);
        rig.pass(40);
        assertThat(rig.lookup().body().get("unanswered")).isEqualTo(unanswered);
        assertThat(calls("").get("calls").findValuesAsString("operation")).containsExactly("capture", "lookup");
    }

    @Test
    void aCallThatWasTurnedAwayLeavesNoPosition() {
        install("a", "", "");
        rig.faults("{'fault':'refuse','operation':'authorize'}");
        at("a-2").authorize("k");
        assertThat(calls("").get("calls")).isEmpty();
        assertThat(rig.lookup().body().get("unanswered")).isEmpty();
        assertThat(install("b", "a", "").status()).isEqualTo(200);
    }

    @Test
    void listsAndLookUpsShowReasonsAndDigests() {
        install("a", "", "");
        String note = "'customer':'c1','of':'none','reason':'cancelled','client_key_digest':'d1'";
        at("a-1").call("void", "o1", "note", note);
        rig.faults("{'fault':'saved_error','effect':false,'operation':'void'}");
        at("a-2").call("void", "o1", "lost", note);
        assertThat(rig.lookup().body())
                .isEqualTo(
                        json("{'verdicts':[{'key':'note','operation':'void','result':'nothing','reason':'cancelled'}],"
                                + "'unanswered':[{'key':'lost','operation':'void','reason':'cancelled'}]}"));
        assertThat(calls("").get("calls").get(0))
                .isEqualTo(json("{'position':'a-1','order':'o1','customer':'c1','key':'note','operation':'void',"
                        + "'client_key_digest':'d1','reason':'cancelled','verdict':{'result':'nothing'}}"));
    }

    @Test
    void pagesListEachLaterCallOnceWhileCallsAreStillExecuting() {
        install("a", "", "");
        rig.send("POST", "/v1/fence", null, "{'caller':'shop/s1/payment2','fence':'a','replaces':[''],'up_to':''}");
        rig.headers = Headers.of("caller", CALLER + "2", "position", "a-5");
        rig.authorize("another caller's");
        rig.settings("'page_size':4,'latency_ms':{'authorize':{'p50':1000,'p99':3000}}");
        IntStream.range(0, 30).forEach(i -> at("a-" + i % 10).authorize("k" + i));
        List<String> keys = new ArrayList<>();
        for (String cursor = ""; cursor != null; rig.pass(0.2)) {
            JsonNode page = calls("a-2&cursor=" + cursor);
            assertThat(page.get("calls")).hasSizeBetween(1, 4);
            keys.addAll(page.get("calls").findValuesAsString("key"));
            cursor = page.get("next_cursor").stringValue(null);
        }
        assertThat(keys)
                .containsExactlyInAnyOrderElementsOf(IntStream.range(0, 30)
                        .filter(i -> i % 10 > 2)
                        .mapToObj(i -> "k" + i)
                        .toList());
    }

    @Test
    void callsWithoutAPositionAreServedOnlyUntilTheFirstFence() {
        assertThat(rig.authorize("old").result()).isEqualTo("authorized");
        install("a", "", "");
        rig.restart();
        assertThat(rig.authorize("late").detail()).contains("needs a Caller and a Position");
        assertThat(rig.close("late").status()).isEqualTo(400);
        assertThat(rig.lookup().verdicts()).containsExactly("old authorized");
    }

    @Test
    void fencesAndPositionsOutlastARestart() {
        install("a", "", "");
        at("a-7").authorize("k");
        rig.restart();
        assertThat(install("b", "a", "a-6").status()).isEqualTo(412);
        at("a-7").capture("cap", "k");
        assertThat(calls("a-6").get("calls").findValuesAsString("result")).containsExactly("authorized", "captured");
    }

    @Test
    void aProviderCanBeMadeToLoseItsFencesAndItsOldPositions() {
        install("a", "", "");
        at("a-2").authorize("k");
        rig.send("DELETE", "/sim/positions", null, "");
        at("a-3").capture("cap", "k");
        assertThat(rig.get("/v1/calls?caller=" + CALLER + "&after=a-1").status())
                .isEqualTo(410);
        assertThat(calls("a-2").get("calls").findValuesAsString("key")).containsExactly("cap");
        rig.send("DELETE", "/sim/fences", null, "");
        rig.restart();
        assertThat(rig.get("/v1/fences").body().get("fences"))
                .containsExactly(json("{'caller':'" + CALLER + "','fence':null,'highest':'a-3','renewal':0}"));
        assertThat(at("a-4").authorize("k2").body().get("fence").isNull()).isTrue();
        assertThat(install("b", "a", "a-4").status()).isEqualTo(412);
        assertThat(install("b", "", "a-4").status()).isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource({
        "refuse, 503, false",
        "hang, , false",
        "reset, , false",
        "lose_reply, , true",
        "late, , true",
        "garbage, 200, true",
        "slow, 200, true"
    })
    void faultsHitTheRoutesOfFencesToo(String fault, Integer status, boolean installs) {
        rig.faults("{'fault':'" + fault + "'}");
        List<Sent> sent = List.of(install("a", "", ""), rig.get("/v1/fences"), rig.get("/v1/calls?caller=c"));
        rig.pass(40);
        assertThat(sent).extracting(Sent::status).containsOnly(status);
        rig.faults("{'fault':'refuse','match':'tok'},{'fault':'refuse','operation':'fence'}");
        assertThat(rig.get("/v1/fences").body().get("fences")).hasSize(installs ? 1 : 0);
        assertThat(rig.ledger()).isEmpty();
    }

    @Test
    void badRequestsAreToldWhatIsWrong() {
        assertThat(install("a b", "", "").detail()).startsWith("fence must be");
        assertThat(rig.send("POST", "/v1/fence", null, "{'caller':'c','fence':'a','up_to':''}")
                        .detail())
                .startsWith("replaces must be");
        assertThat(rig.send("POST", "/v1/fence", null, "{'caller':'c','fence':'a','replaces':[]}")
                        .detail())
                .startsWith("up_to must be");
        assertThat(rig.get("/v1/calls").detail()).startsWith("caller must be");
        assertThat(rig.get("/v1/calls?caller=c&cursor=x").detail()).startsWith("cursor must be");
        rig.headers = Headers.of("caller", CALLER);
        assertThat(rig.authorize("k").detail()).contains("both a Caller and a Position");
    }

    @Test
    void anOrderOfVersion6IsPaddedForRelease050WhileItsCallersNewFenceHasNoLease() {
        install("a", "", "");
        renewAt("a-1");
        at("a-1").call("void", "o1", "note", "'customer':'c1','of':'none','reason':'passed'");
        assertThat(rig.lookup().verdicts()).hasSize(1);

        install("b", "a", "z");
        assertThat(rig.lookup().body().get("verdicts")).hasSize(257);
        assertThat(rig.call("lookup", "o1", null, "'cursor':''").verdicts()).hasSize(1);

        renewAt("b-2");
        assertThat(rig.lookup().verdicts()).hasSize(1);
    }

    private void renewAt(String position) {
        rig.send(
                "POST", "/v1/leases", null, "{'leases':[{'caller':'%s','position':'%s'}]}".formatted(CALLER, position));
    }

    private Rig at(String position) {
        rig.headers = Headers.of("caller", CALLER, "position", position);
        return rig;
    }

    private Sent install(String fence, String replaces, String upTo) {
        String body =
                "{'caller':'%s','fence':'%s','replaces':['%s'],'up_to':'%s'}".formatted(CALLER, fence, replaces, upTo);
        return rig.send("POST", "/v1/fence", null, body);
    }

    private JsonNode calls(String after) {
        return rig.get("/v1/calls?caller=" + CALLER + "&after=" + after).body();
    }
}
