package larkspur.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadFileTest {
    @TempDir
    Path dir;

    @Test
    void everyFileInWorkloadsIsBuiltInAndScalesDown() {
        assertThat(Path.of("../workloads").toFile().list())
                .containsExactlyInAnyOrderElementsOf(WorkloadFile.BUILT_IN.stream()
                        .map(name -> name + ".json")
                        .toList());
        for (String name : WorkloadFile.BUILT_IN) {
            // That one goes down to a quarter of its rate halfway.
            assertThat(new Schedule(WorkloadFile.read(name, 10.0, Duration.ofSeconds(3), List.of())).orders())
                    .isEqualTo(name.equals("long-outage") ? 19 : 30);
        }
    }

    @Test
    void aFileChangesOnlyWhatItNames() throws IOException {
        Workload workload =
                read("\uFEFF{\"extends\": \"flash\", // fewer people\r\n \"customers\": {\"count\": 5e3,}}");

        assertThat(workload.customers()).isEqualTo(new Workload.Customers(5_000, 0.5, 100, 0.01));
        assertThat(read(workload.json())).isEqualTo(workload);
    }

    @Test
    void ordersAreDueAtTheRateInForce() throws IOException {
        Schedule schedule = new Schedule(read("""
                {"rate": 2, "duration": 4, "timeline": [{"at": 1, "rate": 0}, {"at": "75%", "rate": "200%"}]}"""));

        assertThat(LongStream.range(0, schedule.orders()).map(order -> schedule.dueMicros(order) / 1_000))
                .containsExactly(0L, 500L, 3_000L, 3_250L, 3_500L, 3_750L);
    }

    @Test
    void aFaultsShareMayBeAPercentage() throws IOException {
        Workload workload = read("""
                {"timeline": [{"at": 1, "provider": "payment", "faults": [{"fault": "refuse", "share": "5%"}]}]}""");

        assertThat(workload.timeline().getFirst().action())
                .isInstanceOfSatisfying(
                        Workload.SetFaults.class,
                        step -> assertThat(step.rules()).hasToString("[{\"fault\":\"refuse\",\"share\":0.05}]"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            []                                                | the file must be an object, not a list
            {"rate": 1 "duration": 2}                         | not valid JSON at line 1
            {"rate": 1, "rate": 2}                            | Duplicate Object property "rate"
            {"version": 2}                                    | version must be 1
            {"extends": "flush"}                              | extends must be one of flash, plain
            {"reads": {"per_ordr": 1}}                        | reads.per_ordr is not a field; the fields here are per_order
            {"rate": "fast"}                                  | rate must be a number from 0.01 to 1000000, not "fast"
            {"declined_share": 8}                             | declined_share must be a number from 0 to 1, not 8
            {"declined_share": true}                          | declined_share must be a number
            {"declined_share": ""}                            | declined_share must be a number
            {"customers": {"count": 1.5}}                     | customers.count must be a whole number
            {"duration": "soon"}                              | duration is wrong
            {"line_weights": [0]}                             | line_weights must hold
            {"marks": [{"share": 1, "customer": "a/b"}]}      | marks[0].customer must be 1 to 64 letters
            {"timeline": [{"rate": 1}]}                       | timeline[0].at is missing
            {"timeline": [{"at": "2m", "rate": 1}]}           | timeline[0].at is "2m", after the run
            {"timeline": [{"at": 1, "faults": []}]}           | timeline[0].provider is missing
            {"timeline": [{"at": 1, "rate": 1, "replay": {}}]} | timeline[0] must have exactly one
            {"customers": {"count": "40.000"}}                | decimals or thousands
            {"timeline": [{"at": 1, "replay": {"servce": "stock"}}]} | timeline[0].replay.servce is not a field
            {"timeline": [{"at": 1, "provider": "payment", "faults": [{"fault": "refuze"}]}]} | one of [refuse, hang
            {"timeline": [{"at": 1, "provider": "payment", "settings": {"capasity": 1}}]} | timeline[0].settings is wrong
            """)
    void aMistakeIsNamed(String json, String message) {
        assertThatThrownBy(() -> read(json))
                .isInstanceOf(LoadException.class)
                .hasMessageContainingAll("mine.json", message);
    }

    private Workload read(String json) throws IOException {
        return WorkloadFile.read(
                Files.writeString(dir.resolve("mine.json"), json).toString(), null, null, List.of());
    }
}
