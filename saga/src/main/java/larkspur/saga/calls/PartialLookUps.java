package larkspur.saga.calls;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import larkspur.rules.Service;
import larkspur.saga.transactions.ServiceStore;
import larkspur.saga.transactions.Slot;

/** A look-up needs every provider. If it stays unanswered, this gets a service what the providers that are up can tell it. */
public final class PartialLookUps {
    private static final long PATIENCE_MILLIS = 1500;

    /** Past this, a subject is not watched until its look-up is asked for again. */
    private static final int MOST = 1024;

    private final ServiceStore store;
    private final LookUpQueue whole;
    private final List<LookUpQueue> providers;
    private final SequencedMap<ByteString, Long> askedMillis = new LinkedHashMap<>();

    public PartialLookUps(ServiceStore store, List<LedgerSource> sources, LookUpQueue whole) {
        this.whole = whole;
        this.store = store;
        this.providers = sources.stream()
                .map(source -> new LookUpQueue(store, List.of(source)))
                .toList();
    }

    /** A whole look-up of the subject has been asked for. */
    public void watch(ByteString subject) {
        if (askedMillis.size() < MOST) {
            askedMillis.putIfAbsent(subject, store.elapsedMillis());
        }
    }

    /** The service needs only this provider's answer. */
    public void add(int provider, Slot subject, long token) {
        providers.get(provider).add(subject, token);
    }

    public void upkeep() {
        providers.forEach(LookUpQueue::startWaiting);
        // Readers wait meanwhile.
        long patienceMillis = !askedMillis.isEmpty() && whole.isStalled() ? 0 : PATIENCE_MILLIS;
        for (Map.Entry<ByteString, Long> oldest = askedMillis.firstEntry();
                oldest != null && store.elapsedMillis() - oldest.getValue() >= patienceMillis;
                oldest = askedMillis.firstEntry()) {
            ByteString subject = askedMillis.pollFirstEntry().getKey();
            if (store.attemptPiece(tx -> store.service().wantsPartialLookUp(tx, tx.subject(subject)))
                    .orElse(false)) {
                providers.forEach(provider -> provider.add(store.slots().of(subject), Service.ONE_PROVIDER));
            }
        }
    }
}
