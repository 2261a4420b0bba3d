package larkspur.node;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import larkspur.node.v1.AnsweredCall;
import larkspur.node.v1.Region;
import larkspur.node.v1.Regions;
import larkspur.providers.KnownCall;
import larkspur.providers.Records;
import larkspur.spi.Fence;
import larkspur.transport.Http2Client;
import larkspur.transport.NettyLoop;

/**
 * Holds a starting founder's regions against those that it had before or, if it had none, against a running node's. A new address
 * must find a call that was answered at the old one. If the node knows of no such call, the new address must show a fence that
 * the old one has.
 *
 * @param tries how often a provider is asked, a second apart, since it may be starting too
 */
record RegionMoves(RegionsFile file, BiFunction<ProviderKind, URI, Records> recordsAt, int tries) {
    private static final int TRIES = 20;
    private static final Duration PAUSE = Duration.ofSeconds(1);

    private static final String WAY_OUT =
            " Give this node the cluster's list. To change the list itself, let all orders"
                    + " finish, stop every node, and delete the file '" + RegionsFile.NAME
                    + "' in each founder's data folder";

    /** The options are at fault, so starting again won't help. */
    static final class Refusal extends Exception {
        private static final long serialVersionUID = 1;

        private Refusal(String cause) {
            super(cause + WAY_OUT);
        }
    }

    private interface Question<T> {
        T ask() throws IOException;
    }

    /** Asks the real providers. */
    static void settle(NodeSettings settings, Optional<ClusterSettings> running, ProviderAccess access)
            throws Refusal, IOException, InterruptedException {
        List<Http2Client> clients = new ArrayList<>();
        try (NettyLoop loop = new NettyLoop("regions")) {
            BiFunction<ProviderKind, URI, Records> recordsAt = (provider, url) -> {
                clients.add(new Http2Client(loop, url, access.trust()));
                return new Records(access.withKey(provider, clients.getLast()), loop::execute);
            };
            try {
                new RegionMoves(new RegionsFile(settings.dataDir()), recordsAt, TRIES)
                        .settle(ProviderRegions.of(settings.cluster()), running.map(ProviderRegions::of));
            } finally {
                clients.forEach(Http2Client::close);
            }
        }
    }

    /**
     * Stores and returns the regions, with what is known of each. If it throws, nothing was stored.
     *
     * @throws IOException if a provider that must be asked gives no answer
     */
    Regions settle(Regions own, Optional<Regions> running) throws Refusal, IOException, InterruptedException {
        Optional<Regions> stored = file.read(own);
        Regions before = stored.or(() -> running).orElse(own);
        Optional<String> objection = new ProviderRegions(own, true).misfit(before);
        if (objection.isPresent()) {
            throw new Refusal("The provider regions differ from those %s: %s."
                    .formatted(stored.isPresent() ? "in " + file.path() : "of the running nodes", objection.get()));
        }
        Regions.Builder settled = before.toBuilder();
        for (ProviderKind provider : ProviderKind.values()) {
            List<Region> regions = provider.in(own);
            for (int index = 0; index < regions.size(); index++) {
                Region.Builder region = provider.in(settled, index);
                String url = regions.get(index).getUrl();
                if (!isSame(url, region.getUrl())) {
                    // While nodes run with another address, they may call it at any moment.
                    boolean inUse = running.isPresent() && !lists(provider.in(running.get()), url);
                    move(provider, region, url, inUse);
                }
                region.setUrl(url);
            }
        }
        file.write(settled.build());
        return settled.build();
    }

    private void move(ProviderKind provider, Region.Builder region, String url, boolean inUse)
            throws Refusal, IOException, InterruptedException {
        String change = "%s has %s in the place of %s".formatted(provider.option, url, region.getUrl());
        Records moved = recordsAt.apply(provider, URI.create(url));
        if (region.hasAnswered()) {
            AnsweredCall answered = region.getAnswered();
            KnownCall call = new KnownCall(answered.getOrder(), answered.getCustomer(), answered.getKey());
            requireShown(() -> moved.contain(call), change, "it doesn't know the call " + call.key());
        } else {
            Set<Fence> fences;
            try {
                fences = fencesAt(provider, region.getUrl());
            } catch (IOException e) {
                if (region.getCalled() || inUse) {
                    throw new Refusal(("%s. Nothing can show that both lead to the same records: this node knows of no"
                                    + " call that was answered at the old address, and found no fence there now (%s).")
                            .formatted(change, e.getMessage()));
                }
                region.clearFormerUrl();
                return;
            }
            // Each fence has 64 random bits, so one is proof enough, and others may have been replaced meanwhile.
            requireShown(
                    () -> !Collections.disjoint(fences, moved.fences()),
                    change,
                    "it has none of the old address's fences");
        }
        region.setFormerUrl(region.getUrl());
    }

    /** @throws IOException if the address gives no answer, or has no fence */
    private Set<Fence> fencesAt(ProviderKind provider, String url) throws IOException, InterruptedException {
        Set<Fence> fences = insist(recordsAt.apply(provider, URI.create(url))::fences);
        if (fences.isEmpty()) {
            throw new IOException("it lists none");
        }
        return fences;
    }

    private void requireShown(Question<Boolean> proof, String change, String otherwise)
            throws Refusal, IOException, InterruptedException {
        try {
            if (!insist(proof)) {
                throw new Refusal("%s, but it leads to other records: %s.".formatted(change, otherwise));
            }
        } catch (IOException e) {
            throw new IOException(("%s, and must show that it leads to the same records, but %s. Start this node when"
                            + " it answers, or with the old address")
                    .formatted(change, e.getMessage()));
        }
    }

    private <T> T insist(Question<T> question) throws IOException, InterruptedException {
        for (int tried = 1; tried < tries; tried++) {
            try {
                return question.ask();
            } catch (IOException _) {
                Thread.sleep(PAUSE);
            }
        }
        return question.ask();
    }

    private static boolean lists(List<Region> regions, String url) {
        return regions.stream().anyMatch(region -> isSame(url, region.getUrl()));
    }

    private static boolean isSame(String url, String other) {
        return ProviderRegions.address(url).equals(ProviderRegions.address(other));
    }
}
