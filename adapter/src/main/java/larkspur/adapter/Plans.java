package larkspur.adapter;

import java.util.Optional;

/** Lets a backend see what its database has had to do with, such as which of a provider's accounts. */
public record Plans(Database database) {
    public Optional<Plan> latest(Operation operation) {
        return new KeyTable(database).latestPlan(operation);
    }
}
