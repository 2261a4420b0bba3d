package larkspur.adapter;

import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/** Gives out the one right to send a request that must not be on its way twice. */
public final class Claims {
    /** One try for that right. No other try has its owner. */
    public record Claim(String request, String owner) {
        public Claim(String request) {
            this(request, UUID.randomUUID().toString());
        }
    }

    /** Takes the place of an owner. */
    private static final String REFUSED = "refused";

    private final Database database;

    /** Nothing can execute under these, but their rows may exist, since a commit failed. This process's next try takes such a row over. */
    private final Set<Claim> unused = ConcurrentHashMap.newKeySet();

    /** Requests that were turned down for good, and whose rows don't say so yet. */
    private final Set<String> refused = ConcurrentHashMap.newKeySet();

    public Claims(Database database) {
        this.database = database;
    }

    /** Returns false if the right has been taken. The request must not be sent then, nor if this throws. */
    public boolean take(Claim claim) {
        List<Claim> earlier =
                unused.stream().filter(old -> old.request.equals(claim.request)).toList();
        try {
            boolean taken = !database.query(
                            "INSERT INTO claims VALUES (?, ?) ON CONFLICT (request) DO UPDATE SET owner = excluded.owner"
                                    + " WHERE claims.owner = ANY (?) RETURNING 1",
                            _ -> true,
                            claim.request,
                            claim.owner,
                            earlier.stream().map(Claim::owner).toArray(String[]::new))
                    .isEmpty();
            if (taken) {
                earlier.forEach(unused::remove);
            }
            return taken;
        } catch (Database.Failure failure) {
            unused.add(claim);
            throw failure;
        }
    }

    /** Records that the provider has turned the request down for good. The right stays taken, and any later try can learn why. */
    public void refuse(Claim claim) {
        refused.add(claim.request);
        var _ = database.query(
                "UPDATE claims SET owner = ? WHERE request = ? AND owner = ?",
                _ -> true,
                REFUSED,
                claim.request,
                claim.owner);
        refused.remove(claim.request);
    }

    public boolean wasRefused(String request) {
        return refused.contains(request)
                || !database.query("SELECT FROM claims WHERE request = ? AND owner = ?", _ -> true, request, REFUSED)
                        .isEmpty();
    }

    /** Gives the right back, for a request that the provider has turned away. */
    public void release(Claim claim) {
        unused.add(claim);
        var _ = database.query(
                "DELETE FROM claims WHERE request = ? AND owner = ?", _ -> true, claim.request, claim.owner);
        unused.remove(claim);
    }
}
