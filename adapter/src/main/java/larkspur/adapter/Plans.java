package larkspur.adapter;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lets a backend see what its database has had to do with, such as which of a provider's accounts, and give it back what it has lost. */
public record Plans(Database database) {
    /** The newest come first. */
    public List<Plan> latest(Operation operation, int most) {
        return new KeyTable(database).latestPlans(operation, most);
    }

    /**
     * Stores a call that has executed at the provider, and whose plan no key has. If its key has another plan and no verdict, the provider
     * turned that one away before the key was sent again, so it is replaced.
     */
    public void putBack(Attempt lost, String order, String customer, @Nullable String clientKeyDigest) {
        new KeyTable(database).putBack(lost, order, customer, clientKeyDigest, true);
    }
}
