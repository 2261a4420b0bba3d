package larkspur.engine.fence;

/** What a group must pass before it serves, when nothing on its disks can show that it is the only and latest copy. */
sealed interface StartCheck permits ColdStartCheck, FoundingCheck {
    void start();

    void stop();

    /** Call it whenever a witness has answered or failed. */
    void review();

    /** Whether another copy of the group is renewing its lease. */
    boolean hasFoundARunningCopy();

    /** Whether nothing has gone wrong so far, so that the check is about to pass. */
    boolean isOnTime();

    /** What the group waits for, as a clause. */
    String waitsFor();
}
