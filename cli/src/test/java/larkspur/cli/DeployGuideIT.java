package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs commands of docs/deploy.md as they are printed. */
class DeployGuideIT {
    @Test
    void theSecretsAreMadeOutsideTheCheckoutAndOnlyOnce(@TempDir Path checkout, @TempDir Path home) throws Exception {
        String step = Files.readString(Path.of("../docs/deploy.md"))
                .replaceFirst("(?s).*?\n## 2\\..*?```sh\n(.*?)```.*", "$1");
        Path launcher = Files.createSymbolicLink(
                checkout.resolve("larkspur"),
                Path.of(Launcher.command(List.of()).getFirst()));
        ProcessBuilder shell = Run.command().command("bash", "-c", step).directory(checkout.toFile());
        shell.environment().put("HOME", home.toString());

        Run.of(shell, "").succeeded();

        assertThat(checkout).isDirectoryNotContaining(path -> !path.equals(launcher));
        assertThat(home.resolve("larkspur-secrets/certs/ca.key")).exists();
        Path settings = home.resolve("larkspur-secrets/cluster.properties");
        String first = Files.readString(settings);
        Run.of(shell, "");
        assertThat(settings).content().contains("cluster-secret=").isEqualTo(first);
    }

    @ParameterizedTest
    @ValueSource(strings = {"east", ""})
    void aMachinesOptionsAreTakenWithOrWithoutAZone(String zone, @TempDir Path folder) throws Exception {
        String step = Files.readString(Path.of("../docs/deploy.md"))
                .replaceFirst("(?s).*\n(printf [^\n]*>>)/etc/larkspur/(node.properties)\n.*", "$1$2");
        String init = Launcher.command(List.of()).getFirst() + " init --config node.properties --data-dir data";
        ProcessBuilder shell = Run.command()
                .command("bash", "-ec", "ID=0 ZONE=%s; %s; %s".formatted(zone, step, init))
                .directory(folder.toFile());

        Run.of(shell, "").succeeded();

        assertThat(folder.resolve("node.properties")).content().contains("id=0").contains(zone);
    }
}
