package larkspur.conformance;

import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import larkspur.transport.ClientLimits;
import larkspur.transport.Http2Client;
import larkspur.transport.NettyLoop;
import larkspur.transport.Trust;
import larkspur.transport.Urls;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code larkspur check-provider}. */
@Command(
        name = "check-provider",
        sortOptions = false,
        description = {
            "Test an adapter's answers against what the promises need.",
            "It makes about 100 small orders and takes them back, so put the provider's test account behind the adapter."
        })
public final class CheckProviderCommand implements Callable<Integer> {
    /** Begins the id of each order that the check makes up. A cluster's ids begin with "ord_". */
    public static final String ORDER_PREFIX = "check_";

    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "payment|warehouse", description = "The provider that the adapter stands for.")
    private Role role;

    @Option(names = "--url", required = true, paramLabel = "URL", description = "The adapter, or one region of it.")
    private URI url;

    @Option(
            names = "--provider-key",
            defaultValue = "",
            paramLabel = "KEY",
            description = "The key that the adapter demands.")
    private String key;

    @Option(
            names = "--provider-ca",
            paramLabel = "FILE",
            description = "The CA of an https URL (default: the JDK's public ones).")
    private @Nullable Path ca;

    @Mixin
    private SampleOrder sample;

    @Override
    public Integer call() {
        requireOption(
                Urls.isHttp(url) && url.getUserInfo() == null && url.getRawQuery() == null,
                "--url must be like https://10.0.0.1:9000");
        requireOption(key.matches("\\p{Graph}*"), "--provider-key must be visible ASCII characters, without spaces");
        requireOption(sample.amount >= 2, "--amount must be at least 2, since half of it is refunded");
        try (NettyLoop loop = new NettyLoop("check");
                Http2Client http = new Http2Client(loop, url, Trust.of(ca), ClientLimits.ofProviderRegion(1))) {
            AdapterClient adapter = new AdapterClient(loop, http, key);
            Optional<String> obstacle = obstacle(adapter);
            obstacle.ifPresent(
                    cause -> spec.commandLine().getErr().println(printable("Nothing was checked: " + cause)));
            return obstacle.isEmpty() && checkAll(adapter) ? ExitCode.OK : ExitCode.SOFTWARE;
        }
    }

    /** What would fail every rule alike. */
    private Optional<String> obstacle(AdapterClient adapter) {
        String path = "/v1/" + role.undoable().getFirst();
        Reply reply = adapter.get(path);
        return switch (reply.status()) {
            case 401 -> Optional.of("the adapter answers 401. Give its key as --provider-key or LARKSPUR_PROVIDER_KEY");
            case 200 -> Optional.empty();
            default ->
                Optional.of("a working %s adapter answers GET %s with 200, but %s gave %s"
                        .formatted(role, path, url, reply));
        };
    }

    private boolean checkAll(AdapterClient adapter) {
        PrintWriter out = spec.commandLine().getOut();
        List<Rule> rules = Stream.of(Rule.values())
                .filter(rule -> rule.appliesTo(role, !key.isEmpty()))
                .filter(rule -> rule != Rule.CHALLENGES || !sample.challengedToken.isEmpty())
                .toList();
        int broken = 0;
        for (Rule rule : rules) {
            List<String> violations = rule.violations(adapter, new Calls(role, sample));
            if (violations.isEmpty()) {
                out.println("ok      " + rule.text);
            } else {
                out.println("FAILED  " + rule.text);
                broken++;
            }
            violations.forEach(violation -> out.println("          " + printable(violation)));
        }
        if (key.isEmpty()) {
            out.println("The adapter demands no key, so whoever can reach it can use it.");
        }
        if (broken > 0) {
            out.println("%d of %d rules failed. docs/providers.md describes them.".formatted(broken, rules.size()));
        } else {
            out.println("All %d rules hold.".formatted(rules.size()));
        }
        return broken == 0;
    }

    /** An adapter's answer may quote the request, or hold a terminal's control codes. */
    private String printable(String text) {
        return (key.isEmpty() ? text : text.replace(key, "...")).replaceAll("\\p{Cc}+", " ");
    }

    private void requireOption(boolean condition, String otherwise) {
        if (!condition) {
            throw new ParameterException(spec.commandLine(), otherwise);
        }
    }
}
