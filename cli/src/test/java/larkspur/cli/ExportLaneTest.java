package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringWriter;
import java.util.List;
import larkspur.api.SearchCursor;
import org.junit.jupiter.api.Test;

class ExportLaneTest {
    private static final String LAST_OF_FIRST_HALF =
            "{\"refunds\":[{\"id\":\"r\"}],\"id\":\"ord_00000000000000017fff\",\"total\":1}";
    private static final String FIRST_OF_SECOND_HALF = "{\"id\":\"ord_00000000000000018000\"}";

    private final StringWriter out = new StringWriter();

    @Test
    void aPageThatCrossesALanesEndGivesOnlyThatLanesOrders() throws IOException {
        ExportLane first = ExportLane.evenly(2).getFirst();

        assertThat(first.write(page(0x8001, LAST_OF_FIRST_HALF, FIRST_OF_SECOND_HALF), out))
                .isOne();

        assertThat(out).hasToString(LAST_OF_FIRST_HALF + "\n");
        assertThat(first.isDone()).isTrue();
        assertThat(ExportLane.evenly(2).getLast().cursor()).isEqualTo(SearchCursor.textAt(0x8000));
    }

    @Test
    void lanesGoOnFromTheirPlacesAndKeepTheirEnds() throws IOException {
        List<ExportLane> lanes = ExportLane.evenly(2);
        var _ = lanes.getFirst().write(page(0x7fff), out);
        assertThat(lanes.getFirst().isDone()).isFalse();

        List<ExportLane> resumed = ExportLane.resumedAt(
                lanes.getFirst().place() + "," + lanes.getLast().place());

        assertThat(resumed)
                .map(ExportLane::cursor)
                .containsExactly(SearchCursor.textAt(0x7fff), SearchCursor.textAt(0x8000));
        assertThat(resumed.getFirst().write(page(0x9000, FIRST_OF_SECOND_HALF), out))
                .isZero();
    }

    @Test
    void aCursorOfTheApiGoesOnToTheLastBucket() throws IOException {
        ExportLane only = ExportLane.resumedAt(SearchCursor.textAt(5)).getFirst();

        assertThat(only.write(page(0xffff, LAST_OF_FIRST_HALF, FIRST_OF_SECOND_HALF), out))
                .isEqualTo(2);
        assertThat(only.isDone()).isFalse();
    }

    private static String page(int nextBucket, String... orders) {
        return "{\"orders\":[%s],\"next_cursor\":\"%s\"}"
                .formatted(String.join(",", orders), SearchCursor.textAt(nextBucket));
    }
}
