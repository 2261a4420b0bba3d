package larkspur.cli;

import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.certs.Authority;

/** The command lines of a local cluster's processes. */
record Lineup(Path dir, ClusterPlan plan) {
    Member node(int id) {
        var options = new ArrayList<>(List.of("node", "--config=" + Secrets.file(dir)));
        if (id < plan.founders()) {
            options.addAll(List.of(
                    "--id=" + id,
                    "--nodes=" + list(IntStream.range(0, plan.founders()).mapToObj(plan::url)),
                    "--shards=" + plan.shards(),
                    "--payment-url=" + plan.paymentUrl(),
                    "--warehouse-url=" + plan.warehouseUrl()));
        } else {
            options.addAll(List.of("--join=" + list(plan.without(id).nodeUrls().stream()), "--url=" + plan.url(id)));
        }
        if (!plan.peerHost().equals(ClusterPlan.HOST)) {
            options.add(
                    id < plan.founders()
                            ? "--peers="
                                    + list(IntStream.range(0, plan.founders()).mapToObj(plan::peer))
                            : "--peer=" + plan.peer(id));
        }
        ca().ifPresent(ca -> options.addAll(List.of("--tls-dir=" + tlsDir(), "--provider-ca=" + ca)));
        if (!plan.nodeOptions().containsKey("--warm-up")) {
            // While other nodes serve it is not missed, and its first callers would wait for its classes to load.
            options.addAll(List.of("--warm-up=6s", "--quick-cold-start"));
        }
        plan.nodeOptions().forEach((flag, value) -> {
            if (!Secrets.isSecret(flag) && !List.of(Racks.MACHINES, Racks.ZONES).contains(flag)) {
                options.add(flag + "=" + value);
            }
        });
        options.addAll(plan.racks().optionsOf(id));
        return new Member(dir, "node-" + id, plan.url(id), List.of(plan.url(id).getPort(), plan.peerPort(id)), options);
    }

    List<Member> simulators() {
        return List.of(simulator("payment", plan.paymentUrl()), simulator("warehouse", plan.warehouseUrl()));
    }

    Member shop() {
        URI url = plan.shopUrl();
        return new Member(
                dir,
                Member.SHOP,
                url,
                List.of(url.getPort()),
                withTls(
                        "--ca",
                        Authority.file(tlsDir()),
                        "shop",
                        "--config=" + Secrets.file(dir),
                        "--port=" + url.getPort(),
                        "--nodes=" + list(plan.nodeUrls().stream()),
                        "--payment-url=" + plan.paymentUrl(),
                        "--warehouse-url=" + plan.warehouseUrl()));
    }

    Optional<Path> ca() {
        return Optional.of(Authority.file(dir.resolve("tls"))).filter(_ -> plan.tls());
    }

    Path tlsDir() {
        return dir.resolve("tls").resolve(ClusterPlan.HOST);
    }

    private static String list(Stream<?> values) {
        return values.map(Object::toString).collect(Collectors.joining(","));
    }

    private Member simulator(String name, URI url) {
        return new Member(
                dir,
                name,
                url,
                List.of(url.getPort()),
                withTls("--tls-dir", tlsDir(), "simulate", name, "--port=" + url.getPort()));
    }

    /** The options, and for a cluster with TLS this one too. */
    private List<String> withTls(String flag, Path value, String... options) {
        return Stream.concat(Stream.of(options), Stream.of(flag + "=" + value).filter(_ -> plan.tls()))
                .toList();
    }
}
