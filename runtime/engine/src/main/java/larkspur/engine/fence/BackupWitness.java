package larkspur.engine.fence;

import java.util.function.Consumer;

/** The backup's store as a witness of one group during one term. It has no lease, but its latest segment shows how far the group had got. */
public interface BackupWitness {
    /** Its name among a group's {@linkplain Absences absent} witnesses. */
    String NAME = "backup";

    /** For a cluster without a backup. */
    BackupWitness NONE = new BackupWitness() {
        @Override
        public boolean isOn() {
            return false;
        }

        @Override
        public boolean mayBeLeftOut(boolean wasLeftOut) {
            return false;
        }

        @Override
        public void compare(Consumer<Boolean> answered) {
            answered.accept(true);
        }
    };

    boolean isOn();

    /**
     * Whether the store has taken nothing for some seconds, and no answer has been promised to be in it.
     *
     * @param wasLeftOut the store then counts as silent until it has taken a segment in this term
     */
    boolean mayBeLeftOut(boolean wasLeftOut);

    /** Reads the store, and closes the group if the store has a later history of it. Calls back with false if the store can't be read. */
    void compare(Consumer<Boolean> answered);
}
