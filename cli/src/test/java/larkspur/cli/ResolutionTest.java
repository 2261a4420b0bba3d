package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A command about one order does no more than it was asked. The order's capture has failed. */
class ResolutionTest {
    private static final String ORDER = "{'id': 'o', 'customer': 'ada', 'charge': 'failed'}";
    private static final String CAPTURE = "payment~ada~o";

    private final Map<String, String> reasons = new HashMap<>(Map.of(CAPTURE, "provider_refused"));
    private final Map<String, String> environment = new HashMap<>();
    private final List<String> posts = new CopyOnWriteArrayList<>();
    private final List<String> paths = new CopyOnWriteArrayList<>();
    private String number = "";

    @Test
    void theReplayOfAnotherLetterChargesNoFailedCapture() throws IOException {
        reasons.put("shipping~ada~o", "processing_error");

        run("replay", "shipping~ada~o").failedWith("charge the card", CAPTURE);
        assertThat(posts).isEmpty();

        assertThat(run("replay", CAPTURE).succeeded().err()).contains("shipping~ada~o");
        assertThat(posts).hasSize(1);
    }

    @Test
    void twoRefusalsAreDismissedOnlyByNamingTheirOrder() throws IOException {
        reasons.put("stock~ada~o", "provider_refused");

        run("dismiss", "stock~ada~o").failedWith("give up", CAPTURE, "--order");
        assertThat(posts).isEmpty();

        assertThat(run("dismiss", "--customer=ada", "--order=o").succeeded().err())
                .contains(CAPTURE, "stock~ada~o");
        assertThat(posts).hasSize(1);
    }

    @Test
    void aDismissalByIdTellsTheClusterWhichLetterItMeans() throws IOException {
        number = "'number': 17, ";

        run("dismiss", CAPTURE).succeeded();

        assertThat(posts).containsExactly("{\"dead_letters\":[17]}");
    }

    @Test
    void theConfigFilesCardAndCustomerAreOnlyForSamples(@TempDir Path dir) throws IOException {
        Path file = dir.resolve("operator.properties");
        for (String line : List.of("payment-token=tok_sample", "customer=sample")) {
            run("replay", CAPTURE, "--config=" + Files.writeString(file, line)).succeeded();
            assertThat(posts).containsOnly("");
        }
    }

    @Test
    void aCardInAVariableIsNeitherChargedNorPassedOver() throws IOException {
        environment.put("LARKSPUR_PAYMENT_TOKEN", "tok_sample");

        run("replay", CAPTURE).failedWith("LARKSPUR_PAYMENT_TOKEN");
        run("replay", CAPTURE, "--payment-token=tok_new").succeeded();

        assertThat(posts).singleElement().asString().contains("tok_new");
    }

    @Test
    void aCustomersIdKeepsItsSpaces() throws IOException {
        run("replay", "--customer=ada ", "--order=o ").succeeded();

        assertThat(paths).contains("/v1/customers/ada /orders/o/replay");
    }

    private Run run(String... words) throws IOException {
        return new ScriptedNode(this::answer, posts)
                .run(environment, Stream.concat(Stream.of("dead-letters"), Stream.of(words)));
    }

    private String answer(String path) {
        paths.add(path);
        String id = path.replace("/v1/dead-letters/", "");
        if (reasons.containsKey(id)) {
            return "{'dead_letter': {%s'id': '%s', 'service': '%s', 'reason': '%s', 'customer': 'ada', 'order': 'o'}, 'order': %s}"
                    .formatted(number, id, id.substring(0, id.indexOf('~')), reasons.get(id), ORDER);
        }
        return id.equals(path) ? ORDER : "";
    }
}
