package larkspur.cli;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import larkspur.node.NodeCommand;
import larkspur.node.NodeSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.ParameterException;

/** How flags, variables and a file become a node's settings. Nothing is started. */
class NodeOptionsTest {
    private static final String FILE = """
            id=1
            data-dir=/var/lib/larkspur
            nodes=http://a:8080,http://b:8080,http://c:8080
            payment-url=http://pay:9000
            warehouse-url=http://house:9000
            storefront-key=shop-${user.home}$$
            operator-key=operator-secret
            cluster-secret=cluster-secret
            """;

    @TempDir
    Path dir;

    @Test
    void defaultsAreTheDocumentedOnes() throws IOException {
        NodeSettings settings = settings(FILE, Map.of());

        assertThat(settings.listen()).isEqualTo("127.0.0.1");
        assertThat(settings.cluster().peers().get(1)).isEqualTo("b:8180");
        assertThat(settings.cluster().shards()).isEqualTo(24);
        assertThat(settings.cluster().backlogLimit()).isEqualTo(5_000_000);
        assertThat(settings.cluster().retryBudget()).isEqualTo(Duration.ofMinutes(15));
        assertThat(settings.cluster().keyWindow()).isEqualTo(Duration.ofHours(24));
        assertThat(settings.cluster().callTimeout()).isEqualTo(Duration.ofSeconds(10));
        assertThat(settings.poisonCustomer()).isEmpty();
    }

    @Test
    void aFlagBeatsAVariableWhichBeatsTheFile() throws IOException {
        NodeSettings settings = settings(
                FILE + "shards=4\nbacklog-limit=400\nretry-budget=4s\n",
                Map.of("LARKSPUR_SHARDS", "5", "LARKSPUR_BACKLOG_LIMIT", "500"),
                "--shards=6");

        assertThat(settings.cluster().shards()).isEqualTo(6);
        assertThat(settings.cluster().backlogLimit()).isEqualTo(500);
        assertThat(settings.cluster().retryBudget()).isEqualTo(Duration.ofSeconds(4));
    }

    @Test
    void aVariableCanNameTheFile() throws IOException {
        Path file = Files.writeString(dir.resolve("node.properties"), FILE);

        assertThat(parse(Map.of("LARKSPUR_CONFIG", file.toString()), "node")).isEqualTo(settings(FILE, Map.of()));
    }

    @Test
    void secretsAreKeptAsTypedAndNeverShown() throws IOException {
        NodeSettings settings = settings(FILE, Map.of());

        assertThat(settings.cluster().keys().storefront()).containsExactly("shop-${user.home}$$");
        assertThat(settings.toString()).doesNotContain("shop-", "secret");
    }

    @Test
    void servicesCanBeConfined() throws IOException {
        assertThat(settings(FILE + "service-nodes=payment=0+1, stock=2\n", Map.of())
                        .cluster()
                        .serviceNodes())
                .isEqualTo(Map.of("payment", List.of(0, 1), "stock", List.of(2)));
    }

    @Test
    void aNumberWithCommasGivesTheSameSettings() throws IOException {
        assertThat(settings(FILE + "backlog-limit=4,000,000\n", Map.of()))
                .isEqualTo(settings(FILE + "backlog-limit=4000000\n", Map.of()));
    }

    @Test
    void aDefaultThatIsSpelledOutGivesTheClusterTheSameSettings() throws IOException {
        assertThat(settings(FILE + "backlog-limit=5,000,000\n", Map.of()).cluster())
                .isEqualTo(settings(FILE, Map.of()).cluster());
    }

    static Stream<String> theFileAsPeopleSaveIt() {
        return Stream.of(
                "\uFEFF" + FILE,
                FILE.replace("\n", "  \r\n"),
                "# Node b\n\n" + FILE.replace("=", " = ").replace(",", ", "),
                FILE.replaceAll("=(.*)", "=\"$1\""),
                FILE.replace("data-dir", "LARKSPUR_DATA_DIR").replace("payment-url", "--payment-url"),
                FILE.replace("http://", ""),
                FILE.replace(":", "\\:").replace(",", ",\\\n    "),
                FILE + "id=1\ndir=./elsewhere\n");
    }

    @ParameterizedTest
    @MethodSource("theFileAsPeopleSaveIt")
    void untidyFilesGiveTheSameSettings(String text) throws IOException {
        assertThat(settings(text, Map.of())).isEqualTo(settings(FILE, Map.of()));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            backlog-limt=5                     | no command has an option 'backlog-limt'
            shards=                            | 'shards' has no value
            id=2                               | 'id' is given twice
            listen=0.0.0.0 # everywhere        | the comment after 'listen'
            zone=east ; the old hall           | the comment after 'zone'
            tls-dir=D:\\larkspur\\node0        | line 9: a single backslash
            tls-dir=C:\\users\\ann             | line 9: a single backslash
            token-key=ab\\cd                   | line 9: a single backslash
            tls-dir=~/larkspur                 | '~' does not exist
            tls-dir=$HOME/larkspur             | '$HOME' does not exist
            tls-dir=/home/${USER}/tls          | '/home/${USER}' does not exist
            tls-dir=“tls”                      | quotes
            tls-dir=C:/tls                     | drive letters
            retry-budget=soon                  | 'soon' is not a duration
            retry-budget=0s                    | --retry-budget must be more than zero
            listen=0.0.0.0                     | --tls-dir, which `larkspur certs` makes, or --allow-plaintext
            listen=::                          | or --allow-plaintext
            tls-dir=/etc/larkspur/tls          | write https:// in place of http://a:8080
            shards=0                           | --shards must be 1 to 65536
            backlog-limit=2                    | --backlog-limit must be at least 24
            backlog-limit=5,5                  | '5,5' is not a whole number
            peers=a:1,b:1                      | --peers names 2 nodes but --nodes names 3
            peers=a:8080,b:1,c:1               | a:8080 twice
            peers=a,b,c                        | 'a' is not like
            service-nodes=billing=0            | 'billing' is not one of
            service-nodes=stock=3              | there is no node 3
            """)
    void aMistakeIsRefusedByName(String line, String message) {
        assertThatThrownBy(() -> settings(FILE + line, Map.of()))
                .isInstanceOf(ParameterException.class)
                .hasMessageContaining(message);
    }

    @Test
    void listeningWidelyTakesTlsOrPlainWords() throws IOException {
        String wide = FILE + "listen=0.0.0.0\n";
        String secure = wide.replace("http:", "https:");

        assertThat(settings(wide + "allow-plaintext=true", Map.of()).listen()).isEqualTo("0.0.0.0");
        assertThat(settings(secure + "tls-dir=tls", Map.of()).profile().getUrl())
                .isEqualTo("https://b:8080");
        assertThatThrownBy(() -> settings(wide + "allow-plaintext=false", Map.of()))
                .hasMessageContaining("unencrypted");
        assertThatThrownBy(() -> settings(secure, Map.of())).hasMessageContaining("https://a:8080 needs --tls-dir");
    }

    @Test
    void commasSeparateKeysButSpacesAloneDoNot() throws IOException {
        assertThat(settings(FILE, Map.of("LARKSPUR_OPERATOR_KEY", "old, new"))
                        .cluster()
                        .keys()
                        .operator())
                .containsExactly("old", "new");
        assertThatThrownBy(() -> settings(FILE, Map.of("LARKSPUR_OPERATOR_KEY", "a long phrase")))
                .hasMessageContaining("--operator-key must be visible ASCII");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"\"old\",new", "\"old\",\"new\"", "'old', 'new'", "\"old,new\"", "old\r,new", "old,\\\n new"})
    void aKeyThatIsAddedToTheFileLeavesTheOldOneValid(String keys) throws IOException {
        assertThat(settings(FILE.replace("operator-secret", keys), Map.of())
                        .cluster()
                        .keys()
                        .operator())
                .containsExactly("old", "new");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "[old,hush]",
                "old;hush",
                "hush\"",
                "old\n,hush",
                "old,\nhush",
                "old,\nhush==",
                "old\nhush1 hush2"
            })
    void keysThatCantBeToldApartAreRefusedAndNotShown(String keys) {
        assertThatThrownBy(() -> settings(FILE.replace("operator-secret", keys), Map.of()))
                .isInstanceOf(ParameterException.class)
                .message()
                .containsAnyOf("--operator-key must be written as", "line 8")
                .doesNotContain("hush");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "--operator-key old, hush",
                "--operator-kye=hush",
                "--operator-kye hush",
                "--id --cluster-secret=hush",
                "--payment-url=http://me:hush%@pay"
            })
    void aMistakeAmongTheFlagsShowsNoSecret(String flags) {
        var said = new StringWriter();

        int exitCode = Larkspur.commandLine(Map.of())
                .setErr(new PrintWriter(said))
                .execute(("node --data-dir=data --cluster-secret=any " + flags).split(" ", -1));

        assertThat(exitCode).isEqualTo(2);
        assertThat(said.toString()).hasLineCount(1).doesNotContain("hush");
    }

    @ParameterizedTest
    @ValueSource(strings = {"data\\", "data \\"})
    void aBackslashAtTheEndOfAPathSwallowsNoOption(String path) {
        assertThatThrownBy(() -> settings(FILE.replace("/var/lib/larkspur", path + "\nshards=4"), Map.of()))
                .hasMessageContaining("line 2: a single backslash");
    }

    @Test
    void aFolderWithAnOddNameIsTakenOnceItExists() throws IOException {
        Path odd = Files.createDirectory(dir.resolve("$HOME")).resolve("data");

        assertThat(settings(FILE, Map.of(), "--data-dir=" + odd).dataDir()).isEqualTo(odd);
    }

    @Test
    void aUrlThatWasSetForStatusIsNotTakenForTheNodesOwn() throws IOException {
        Map<String, String> shell = Map.of("LARKSPUR_URL", "http://a:8080");
        String joiner = FILE + "join=http://b:8080\nurl=http://d:8080\n";

        assertThatThrownBy(() -> settings(joiner, shell)).hasMessageContaining("LARKSPUR_URL and the config file");
        assertThat(settings(joiner, shell, "--url=http://d:8080")).isEqualTo(settings(FILE, shell));
    }

    @Test
    void aCountOfNodesAndAListOfThemEachReachOnlyTheirCommands() throws IOException {
        Path file = Files.writeString(dir.resolve("shared.properties"), FILE);

        for (String command : List.of("up --dir=D", "chaos")) {
            assertThatCode(() -> Larkspur.commandLine(Map.of("LARKSPUR_CONFIG", file.toString()))
                            .parseArgs(command.split(" ", -1)))
                    .doesNotThrowAnyException();
        }
        assertThat(settings(FILE, Map.of("LARKSPUR_NODES", "5"))).isEqualTo(settings(FILE, Map.of()));
    }

    @Test
    void secretsHaveNoDefaultAndMustDiffer() {
        assertThatThrownBy(() -> settings(FILE.replace("cluster-secret=cluster-secret", ""), Map.of()))
                .hasMessageContaining("Missing required option: '--cluster-secret");
        assertThatThrownBy(() -> settings(FILE, Map.of("LARKSPUR_STOREFRONT_KEY", "operator-secret")))
                .hasMessageContaining("must differ");
    }

    @Test
    void anUnreadableFileIsNamed() throws IOException {
        Path file = Files.writeString(dir.resolve("wide"), FILE, UTF_16);

        assertThatThrownBy(() -> parse(Map.of(), "node", "--config=" + file)).hasMessageContaining("wide is not UTF-8");
        assertThatThrownBy(() -> parse(Map.of(), "node", "--config=" + dir.resolve("absent")))
                .hasMessageContaining("absent does not exist");
    }

    private NodeSettings settings(String text, Map<String, String> environment, String... flags) throws IOException {
        Path file = Files.writeString(dir.resolve("node.properties"), text);
        return parse(
                environment,
                Stream.concat(Stream.of("node", "--config=" + file), Stream.of(flags))
                        .toArray(String[]::new));
    }

    private static NodeSettings parse(Map<String, String> environment, String... arguments) {
        var larkspur = Larkspur.commandLine(environment);
        larkspur.parseArgs(arguments);
        return larkspur.getSubcommands().get("node").<NodeCommand>getCommand().settings();
    }
}
