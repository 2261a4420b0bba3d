package larkspur.simulators;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class DeclarationTest {
    private final Rig warehouse = new Rig(Provider.WAREHOUSE);

    @Test
    void theIdOutlastsARestartAndBelongsToOneStore() {
        String id = declared(warehouse).required("id").asString();
        warehouse.restart();
        assertThat(declared(warehouse).required("id").asString()).isEqualTo(id);

        assertThat(warehouse.get("/v1/fences").body().required("adapter_id").asString())
                .isEqualTo(id);

        Rig sameSeed = new Rig(Provider.WAREHOUSE);
        sameSeed.pass(1);
        assertThat(declared(sameSeed).required("id").asString()).isNotEqualTo(id);
    }

    @Test
    void aSettingTakesAbilitiesAway() {
        assertThat(declared(warehouse).required("abilities").toString()).contains("dispatch", "last_guard", "memo");

        warehouse.settings("'lacks':['dispatch']");
        assertThat(declared(warehouse).required("abilities").toString()).doesNotContain("dispatch");
        assertThat(warehouse
                        .send("PUT", "/sim/settings", null, "{'lacks':['wings']}")
                        .detail())
                .contains("lacks in settings must be a list with any of");
    }

    @Test
    void aMemoComesBackInALookUpUnlessItIsTooLong() {
        String note = "'customer':'c1','of':'unused','reason':'shipment','memo':'%s'";
        String longest = "m".repeat(4096);
        assertThat(warehouse.call("unbook", "o1", "k1", note.formatted(longest)).result())
                .isEqualTo("nothing");
        assertThat(warehouse
                        .call("unbook", "o1", "k2", note.formatted(longest + "m"))
                        .detail())
                .contains("memo");

        warehouse.restart();
        assertThat(warehouse.lookup().body().at("/verdicts/0/memo").asString()).isEqualTo(longest);
    }

    @Test
    void aLongLookUpComesInPagesIfItAsksForThem() {
        for (int note = 0; note < 501; note++) {
            warehouse.call("unbook", "o1", "k" + note, "'customer':'c1','of':'unused','reason':'shipment'");
        }

        JsonNode first = warehouse.call("lookup", "o1", null, "'cursor':''").body();
        JsonNode last = warehouse
                .call("lookup", "o1", null, "'cursor':" + first.get("next_cursor"))
                .body();

        assertThat(first.get("verdicts")).hasSize(500);
        assertThat(last.findValuesAsString("key")).containsExactly("k500");
        assertThat(last.has("next_cursor")).isFalse();
        assertThat(warehouse.lookup().body().get("verdicts")).hasSize(501);
    }

    private static JsonNode declared(Rig rig) {
        return rig.get("/v1/adapter").body();
    }
}
