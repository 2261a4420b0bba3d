package larkspur.adapter;

import java.util.Optional;

/** Lets a backend see what its database has had to do with, such as which of a provider's accounts. */
public record Plans(Database database) {
    public Optional<Plan> latest(Operation operation) {
        return new KeyTable(database).latestPlan(operation);
    }

    /** Takes the one right to send a request that must not be on its way twice. Returns false if it has been taken. */
    public boolean claim(String request) {
        return !database.query("INSERT INTO claims VALUES (?) ON CONFLICT DO NOTHING RETURNING 1", _ -> true, request)
                .isEmpty();
    }

    /** Gives that right back, for a request that the provider has certainly not executed. */
    public void release(String request) {
        var _ = database.query("DELETE FROM claims WHERE request = ?", _ -> true, request);
    }
}
