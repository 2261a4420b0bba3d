package larkspur.node;

import java.time.Duration;
import java.time.InstantSource;
import java.util.Optional;
import java.util.function.Consumer;
import larkspur.directory.Directory;
import larkspur.directory.FounderAgreement;
import larkspur.directory.v1.ChangeSettings;
import larkspur.directory.v1.Command;
import larkspur.directory.v1.Setting;
import larkspur.node.AddressCheck.Finding;
import larkspur.platform.Loop;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's route to one provider at the addresses in the cluster's settings. Use it on the loop.
 *
 * <p>A founder that was started with a new list calls nobody until that list is the cluster's, since its operator may mean to keep it away
 * from the old addresses. If the list leads to the same adapters, the founder changes the setting as an operator's command would.
 * Otherwise it proposes the list, which the directory takes once every founder has been started with it.
 */
final class ProviderAddresses {
    static final String WAY_OUT = "To change to other adapters or regions, stop every node, start all founders with"
            + " the new list, and run `larkspur recover`";

    private static final Logger LOG = LoggerFactory.getLogger(ProviderAddresses.class);
    private static final Duration PAUSE = Duration.ofSeconds(1);

    /** How long a founder beside a working cluster tries an address that proves nothing, since the adapter may be starting too. */
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    private final Loop loop;
    private final InstantSource clock;
    private final Directory directory;
    private final LiveSettings live;
    private final ProviderRoute route;
    private final ProviderKind provider;
    private final AddressCheck check;
    private final RegionUrls own;

    /** False for a node that has its list from another, and once the cluster has been seen to have this node's list. */
    private boolean mayPropose;

    private boolean checking;
    private long checkingSinceNanos;
    private String trouble = "";
    private @Nullable Consumer<String> onRefusal;

    ProviderAddresses(
            Loop loop,
            InstantSource clock,
            Directory directory,
            LiveSettings live,
            ProviderRoute route,
            AddressCheck check) {
        this.loop = loop;
        this.clock = clock;
        this.directory = directory;
        this.live = live;
        this.route = route;
        this.provider = route.provider();
        this.check = check;
        this.own = route.list();
        this.mayPropose = live.isFoundersOption(provider.setting);
    }

    /** For a founder that starts while other nodes are calling other addresses. It then proposes nothing, and the listener must stop it. */
    void refuseOtherAdapters(Consumer<String> listener) {
        onRefusal = listener;
    }

    /** Why this node calls no region of the provider, although the cluster has settings. */
    Optional<String> doubt() {
        if (route.isOpen() || !FounderAgreement.isReached(directory.clusterMap())) {
            return Optional.empty();
        }
        return Optional.of(
                isProposing()
                        ? "This founder was started with a new %s, and calls nobody there until the cluster has taken it.%s"
                                .formatted(provider.option, trouble)
                        : "The cluster's %s has another number of regions than this node was started with. Restart it."
                                .formatted(provider.option));
    }

    /** Call it whenever the settings may have changed. */
    void review() {
        if (!FounderAgreement.isReached(directory.clusterMap())) {
            // A sole founder's options are sure to become the settings.
            if (directory.clusterMap().founding().founders().size() == 1) {
                route.open(own);
            }
            return;
        }
        RegionUrls clusters = clusters();
        if (directory.hasCaughtUp() && clusters.equals(own)) {
            mayPropose = false;
        }
        if (clusters.fits(own) && !isProposing()) {
            route.open(clusters);
        } else {
            route.shut();
        }
        if (isProposing() && directory.hasCaughtUp() && !checking) {
            checking = true;
            checkingSinceNanos = loop.nanoTime();
            live.options().withhold(provider.option);
            loop.execute(this::compare);
        }
    }

    private RegionUrls clusters() {
        return RegionUrls.parse(provider.option, live.text(provider.setting));
    }

    /** A list that the cluster once had is merely stale, unless the operator has edited the option back to it. */
    private boolean isProposing() {
        Setting setting = directory.clusterMap().settings().getByNameOrThrow(provider.option);
        long digest = ProviderSettings.encode(provider, own, own).getDigest();
        return mayPropose
                && digest != setting.getDigest()
                && (live.options().isEdited(provider.option)
                        || !setting.getReplacedDigestsList().contains(digest)
                        || !clusters().fits(own));
    }

    private void compare() {
        if (!isProposing()) {
            checking = false;
            live.options().release(provider.option);
            return;
        }
        long number = live.number();
        RegionUrls present = clusters();
        check.compare(provider, present, own, finding -> take(finding, number, present));
    }

    private void take(Finding finding, long number, RegionUrls present) {
        switch (finding) {
            case AddressCheck.SameAdapters _ -> {
                ChangeSettings.Builder change = ChangeSettings.newBuilder()
                        .setNumber(number)
                        .setAtMillis(clock.millis())
                        .putByName(provider.option, ProviderSettings.encode(provider, own, present));
                directory.submit(Command.newBuilder().setChangeSettings(change), _ -> compareLater());
            }
            case AddressCheck.OtherAdapters(String cause) -> {
                if (onRefusal != null) {
                    onRefusal.accept("%s is refused: %s. %s".formatted(provider.option, cause, WAY_OUT));
                    return;
                }
                note(cause + ". The cluster takes such a list once every founder has been started with it");
                live.options().propose(provider.option);
                compareLater();
            }
            case AddressCheck.Unproven(String cause) -> {
                if (onRefusal != null && loop.nanoTime() - checkingSinceNanos > PATIENCE.toNanos()) {
                    onRefusal.accept("%s is refused: %s".formatted(provider.option, cause));
                    return;
                }
                note(cause);
                compareLater();
            }
        }
    }

    private void compareLater() {
        loop.schedule(PAUSE, this::compare);
    }

    private void note(String cause) {
        String next = " So far, " + cause + ".";
        if (!next.equals(trouble)) {
            trouble = next;
            doubt().ifPresent(LOG::warn);
        }
    }
}
