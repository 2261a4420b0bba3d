package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import larkspur.platform.Releases;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

/** Holds the commands that the manual prints to those that exist. Most need other machines, so they can't simply be run. */
class ManualTest {
    private static final Pattern CODE = Pattern.compile("(?s)```sh\n.*?```|```.*?```|`[^`]+`");
    private static final Pattern CALL = Pattern.compile("(?m)(?:^ *|[`/]|-- |\\./)larkspur ([a-z][^`|;&#>\n]*)");
    private static final Pattern ARCHIVE = Pattern.compile("larkspur[-:]([0-9]+\\.[0-9]+\\.[0-9]+)");

    static List<Path> pages() throws IOException {
        try (Stream<Path> docs = Files.list(Path.of("../docs"))) {
            return Stream.concat(Stream.of(Path.of("../README.md")), docs)
                    .filter(page -> page.toString().endsWith(".md"))
                    .toList();
        }
    }

    @ParameterizedTest
    @MethodSource("pages")
    void everyCommandAndOptionExists(Path page) throws IOException {
        assertThat(unknownIn(Files.readString(page))).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("pages")
    void everyArchiveAndImageIsThisReleases(Path page) throws IOException {
        assertThat(ARCHIVE.matcher(Files.readString(page)).results().map(found -> found.group(1)))
                .allMatch(Releases.CURRENT.getName()::equals);
    }

    @Test
    void aMistakeIsFoundInABlockAndInASentence() {
        String page = "Run `larkspur recovr`.\n```sh\n./larkspur dead-letters list --limit 5 \\\n  --reasons x\n```\n";

        assertThat(unknownIn(page)).containsExactly("larkspur recovr", "larkspur dead-letters list --reasons");
    }

    @Test
    void onlyAnOptionThatCanBeNegatedHasANegation() {
        assertThat(unknownIn("`larkspur recover --no-replay --no-take-over`"))
                .containsExactly("larkspur recover --no-take-over");
    }

    private static List<String> unknownIn(String page) {
        CommandLine root = Larkspur.commandLine(Map.of());
        return CODE.matcher(page)
                .results()
                .map(MatchResult::group)
                .filter(code -> code.startsWith("```sh") || !code.startsWith("```"))
                .flatMap(code -> CALL.matcher(code.replace("\\\n", " ")).results())
                .map(call -> List.of(call.group(1).trim().split(" +", -1)))
                // The launcher runs these itself, or hands them to other programs.
                .filter(words -> !List.of("test", "train", "stripe-adapter").contains(words.getFirst()))
                .flatMap(words -> unknownWords(root, words).stream())
                .toList();
    }

    private static List<String> unknownWords(CommandLine root, List<String> words) {
        CommandLine command = root;
        List<String> unknown = new ArrayList<>();
        for (String word : words) {
            String name = word.replaceFirst("=.*", "");
            if (command.getSubcommands().containsKey(word)) {
                command = command.getSubcommands().get(word);
            } else if (name.startsWith("--") ? !hasOption(command, name) : command.getParent() == null) {
                unknown.add(command.getCommandSpec().qualifiedName() + " " + name);
            }
        }
        return unknown;
    }

    private static boolean hasOption(CommandLine command, String name) {
        return command.getCommandSpec().findOption(name) != null
                || command.getCommandSpec().negatedOptionsMap().containsKey(name);
    }
}
