package larkspur.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.api.SettingsAccess;
import org.junit.jupiter.api.Test;

/** Settings that depend on each other, or that one request names together. */
class SettingsTogetherTest {
    private final KeyedCluster cluster = new KeyedCluster(3);

    /** After a lost secret, one request must give every setting that is secret. */
    @Test
    void oneRequestCanNameEverySetting() {
        String all = cluster.node(0).cluster().settingsAccess().values().entrySet().stream()
                .map(setting -> "'%s': %s".formatted(setting.getKey(), jsonOf(setting.getKey(), setting.getValue())))
                .collect(Collectors.joining(", ", "{", "}"));

        assertThat(cluster.changeSettings(0, all).text()).contains("\"number\"").doesNotContain("\"detail\"");
        assertThat(cluster.changeSettings(0, all.replace("}", ", 'cluster_version': 7}"))
                        .text())
                .contains("cluster_version is given twice");
    }

    @Test
    void aNewCollectorDoesNotGetTheOldOnesHeaders() {
        change("{'otlp_endpoint': 'https://old.invalid', 'otlp_headers': 'authorization=secret'}");

        assertThat(cluster.changeSettings(0, "{'otlp_endpoint': 'https://new.invalid'}")
                        .text())
                .contains("otlp_headers must be given along with a new otlp_endpoint");
        change("{'otlp_endpoint': 'https://old.invalid', 'key_window': '9h'}");
        change("{'otlp_endpoint': 'https://new.invalid', 'otlp_headers': 'authorization=secret'}");
        change("{'otlp_endpoint': 'https://third.invalid', 'otlp_headers': ''}");
        change("{'otlp_endpoint': 'https://fourth.invalid'}");
    }

    @Test
    void newBrokersDoNotGetTheOldOnesPassword() {
        change("{'feed_properties': 'sasl.jaas.config=Plain required password=secret;'}");

        assertThat(cluster.changeSettings(0, "{'feed': 'broker.invalid:9092'}").text())
                .contains("feed_properties must be given along with a new feed");
    }

    private void change(String json) {
        assertThat(cluster.changeSettings(0, json).text()).doesNotContain("\"detail\"");
    }

    private String jsonOf(String name, SettingsAccess.Value value) {
        return switch (value) {
            case SettingsAccess.Count(long count) -> Long.toString(count);
            case SettingsAccess.Flag(boolean on) -> Boolean.toString(on);
            default ->
                Stream.of(ClusterOption.values())
                        .filter(option -> option.flag.equals("--" + name.replace('_', '-')))
                        .map(option -> "'" + cluster.node(0).settings().text(option) + "'")
                        .findAny()
                        .orElseThrow();
        };
    }
}
