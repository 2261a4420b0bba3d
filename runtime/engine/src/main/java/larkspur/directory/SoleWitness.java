package larkspur.directory;

import java.time.Duration;
import java.util.Optional;
import larkspur.platform.Loop;
import larkspur.platform.StorageFailure;
import larkspur.replication.Stores;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks for an operator's word while replicas have {@linkplain Stores#soleWitnesses only one peer} to say whether they have lost anything. */
final class SoleWitness {
    private static final Logger LOG = LoggerFactory.getLogger(SoleWitness.class);
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);
    private static final Duration AFTER_A_FAILURE = Duration.ofSeconds(15);

    private final Loop loop;
    private final Stores stores;
    private final FolderFlag mark;
    private boolean asking;

    SoleWitness(LocalNode self, Stores stores) {
        this.loop = self.loop();
        this.stores = stores;
        this.mark = FolderFlag.onePeer(self.disk());
    }

    void start() {
        loop.schedule(BETWEEN_LOOKS, () -> {
            try {
                look();
                start();
            } catch (StorageFailure e) {
                LOG.warn("Could not renew {}/ in the data folder. {}", mark.folder(), e.getMessage());
                loop.schedule(AFTER_A_FAILURE, this::start);
            }
        });
    }

    Optional<String> doubt() {
        return Optional.of(stores.soleWitnesses())
                .filter(nodes -> !nodes.isEmpty())
                .map(nodes -> "Only nodes " + nodes
                        + " can say whether this node's folder is the latest, so it takes no part. Make sure"
                        + " that it is on its own folder and that no earlier machine of any node still runs. Then create"
                        + " one-peer/release in its data folder. See \"One peer is left\" in docs/lost-disks.md.");
    }

    private void look() {
        Optional<String> doubt = doubt();
        if (asking && (doubt.isEmpty() || mark.isReleased())) {
            mark.clear();
            asking = false;
            if (doubt.isPresent()) {
                LOG.warn("An operator has let this node go by nodes {} alone", stores.soleWitnesses());
                stores.trustSoleWitnesses();
            }
        } else if (!asking && doubt.isPresent()) {
            // A word that came with an old folder says nothing about this wait.
            mark.clear();
            mark.set();
            asking = true;
            LOG.error(doubt.get());
        }
    }
}
