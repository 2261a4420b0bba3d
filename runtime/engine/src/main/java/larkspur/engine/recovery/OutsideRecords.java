package larkspur.engine.recovery;

import java.util.List;
import java.util.function.Consumer;

/** What has been recorded outside the nodes, apart from the providers' calls, so that no restore can lose it. Each method calls back once, later, on the loop. */
public interface OutsideRecords {
    OutsideRecords NONE = then -> then.accept(new Found<>(List.of()));

    sealed interface Answer<T> {}

    record Found<T>(List<T> items) implements Answer<T> {}

    /** The cause is a clause, and the question may be asked again. */
    record Failed<T>(String cause) implements Answer<T> {}

    /** Names the settings whose values differ from those that an operator last gave them. */
    void outdatedSettings(Consumer<Answer<String>> then);
}
