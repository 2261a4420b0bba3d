package larkspur.cli;

import java.util.Locale;
import java.util.Set;
import larkspur.load.v1.Fault.Victim;

/** What {@code chaos} can do to a cluster. In a description, A, B and C are three nodes and T is a time. */
enum Fault {
    KILL("A gets SIGKILL, and starts again after T"),
    TERMINATE("A gets SIGTERM, and starts again after T"),
    ROLLING_RESTART("each node in turn gets SIGTERM and starts again"),
    KILL_ALL("all nodes get SIGKILL at once, and start again"),
    FREEZE("A is frozen for T"),
    CUT_OFF("A is cut off from the other nodes for T"),
    MUTE("no node hears A for T"),
    DEAFEN("A hears no node for T"),
    CUT_LINK("A and B can't reach each other for T"),
    WIPE("A gets SIGKILL, and starts on an empty disk"),
    ROLL_BACK("A gets SIGKILL, and starts on a copy of its disk that is T old"),
    LOSE_WITNESS("B is cut off for T; then C dies, and A returns with an old disk before C does"),
    CORRUPT_LOG("A gets SIGKILL, and starts with bits flipped in its log"),
    CORRUPT_ROWS("A gets SIGKILL, and starts with bits flipped in its rows"),
    TRUNCATE("A gets SIGKILL, and starts with the files of its log and rows cut short"),
    DESTROY("A and its disk are destroyed; once its replicas are rebuilt it is declared gone"),
    JOIN("A joins"),
    JOIN_AND_KILL("A joins, gets SIGKILL while replicas move to it, and starts again after T"),
    DRAIN("A is drained and switched off"),
    DRAIN_AND_KILL("A is drained and switched off; in mid-move B gets SIGKILL, and starts again after T"),
    LOSE_MACHINE("all nodes on the machine of A get SIGKILL, and start again after T"),
    LOSE_ZONE("the zone of A is cut off for T; then another zone's machine restarts, before the first is back"),
    PAYMENT_DOWN("the payment provider refuses every call for T"),
    WAREHOUSE_DOWN("the warehouse answers no call for T"),
    PROVIDERS_MISBEHAVE("both providers lose, delay and garble answers for T");

    final String description;

    Fault(String description) {
        this.description = description;
    }

    /** Whether node A can no longer be trusted to hold what it acknowledged. */
    boolean losesDisk() {
        return Set.of(WIPE, ROLL_BACK, LOSE_WITNESS, CORRUPT_LOG, CORRUPT_ROWS, TRUNCATE, DESTROY)
                .contains(this);
    }

    Victim victim() {
        return Set.of(PAYMENT_DOWN, WAREHOUSE_DOWN, PROVIDERS_MISBEHAVE).contains(this)
                ? Victim.PROVIDERS
                : Victim.NODES;
    }

    /** Whether it is played unless others are asked for. */
    boolean suits(Racks racks) {
        return (this != LOSE_MACHINE || racks.machines() > 0)
                && (this != LOSE_ZONE || racks.zones() >= Resizing.COPIES);
    }

    boolean addsNode() {
        return this == JOIN || this == JOIN_AND_KILL;
    }

    boolean removesNode() {
        return this == DESTROY || this == DRAIN || this == DRAIN_AND_KILL;
    }

    /** As it is typed. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
