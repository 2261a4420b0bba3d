package larkspur.certs;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.bouncycastle.util.IPAddress;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code larkspur certs}. */
@Command(
        name = "certs",
        sortOptions = false,
        description = {
            "Make a CA, and a certificate for each host.",
            "Run again with the same --out, it keeps the CA: for a node that joins later, or to renew one."
        })
public final class CertsCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(
            names = "--out",
            required = true,
            paramLabel = "DIR",
            description = "Holds the CA, and a folder for each host.")
    private Path out;

    @Option(
            names = "--days",
            defaultValue = "" + Authority.DEFAULT_DAYS,
            paramLabel = "N",
            description = "How long the certificates last (default: ${DEFAULT-VALUE}).")
    private int days;

    @Parameters(
            arity = "1..*",
            split = "[,\\s]+",
            splitSynopsisLabel = ",",
            paramLabel = "HOST",
            description = "A name or an address. Join several of one machine with +, as in 10.0.0.1+shop.example.com.")
    private List<String> hosts;

    @Override
    public Integer call() throws IOException {
        if (days < 1) {
            throw new ParameterException(spec.commandLine(), "--days must be at least 1, not " + days);
        }
        List<List<String>> machines = hosts.stream()
                .filter(host -> !host.isEmpty())
                .map(host -> Stream.of(host.split("\\+", -1)).map(this::name).toList())
                .distinct()
                .toList();
        boolean fresh = Files.notExists(Authority.file(out));
        Authority authority = new Authority(out);
        Instant now = Instant.now();
        if (authority.expiry().isBefore(now)) {
            throw new IOException("The CA in " + out + " has expired. Make a new one in another folder");
        }
        Instant until = Collections.min(List.of(now.plus(Duration.ofDays(days)), authority.expiry()));
        PrintWriter said = spec.commandLine().getOut();
        said.printf(
                "%s %s. Give it to callers, and keep ca.key off the nodes.%n",
                fresh ? "Made the CA" : "Kept the CA", Authority.file(out));
        for (List<String> names : machines) {
            said.printf(
                    "%s, until %s: --tls-dir %s%n",
                    String.join(" and ", names),
                    LocalDate.ofInstant(until, ZoneOffset.UTC),
                    authority.issue(names, now, until));
        }
        return ExitCode.OK;
    }

    /** People paste a node's URL, or its host with the port. */
    private String name(String typed) {
        String text = typed.toLowerCase(Locale.ROOT);
        if (IPAddress.isValid(text)) {
            return text;
        }
        // Pods that come later can then share one certificate.
        if (text.startsWith("*.")) {
            return "*." + name(text.substring("*.".length()));
        }
        try {
            URI url = new URI(text.contains("://") ? text : "//" + text);
            if (url.getHost() != null && url.getPath().matches("/*")) {
                return url.getHost().replaceAll("^\\[|[\\].]$", "");
            }
            throw new URISyntaxException(text, "Expected a host");
        } catch (URISyntaxException _) {
            throw new ParameterException(
                    spec.commandLine(), "'" + typed + "' is not a host such as 10.0.0.1 or node1.example.com");
        }
    }
}
