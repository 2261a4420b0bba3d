package larkspur.replication;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import larkspur.replication.v1.Envelope;

/** One heartbeat between two nodes, which stands for those of all the {@linkplain Quiescence quiescent} groups that they share. */
final class Contacts {
    /** Two heartbeats. That leaves a group which wakes more than half of its timeout. */
    private static final int SUSPICIOUS_PULSES = RaftClock.PER_SECOND / 2;

    private static final class Contact {
        long heardAt;
        long wantedUntil;
        boolean suspected;
    }

    private final RaftClock pulse;
    private final GroupCommit commit;
    private final Map<Integer, Contact> contacts = new HashMap<>();

    Contacts(RaftClock pulse, GroupCommit commit) {
        this.pulse = pulse;
        this.commit = commit;
    }

    void hear(int node, Envelope message) {
        if (message.hasRaft() || message.hasHeartbeat() || message.hasHeartbeatAnswer()) {
            Contact contact = contact(node);
            contact.heardAt = pulse.silenceClock();
            contact.suspected = false;
        }
        if (message.hasHeartbeat()) {
            commit.send(node, "", Envelope.newBuilder().setHeartbeatAnswer(true), 0);
            commit.hurryMessages();
        }
    }

    /** Sends the node heartbeats for at least so many pulses. */
    void keepInTouch(int node, int pulses) {
        contact(node).wantedUntil = pulse.now() + pulses;
    }

    long silentPulses(int node) {
        return pulse.silenceClock() - contact(node).heardAt;
    }

    boolean isSuspected(int node) {
        return silentPulses(node) > SUSPICIOUS_PULSES;
    }

    /** Tells the listener of each node that has just fallen silent. */
    void onPulse(IntConsumer onSuspected) {
        for (int node : List.copyOf(contacts.keySet())) {
            Contact contact = contact(node);
            if (pulse.isHeartbeat() && pulse.now() < contact.wantedUntil) {
                commit.send(node, "", Envelope.newBuilder().setHeartbeat(true), 0);
            }
            if (!contact.suspected && isSuspected(node)) {
                contact.suspected = true;
                onSuspected.accept(node);
            }
        }
    }

    private Contact contact(int node) {
        return contacts.computeIfAbsent(node, _ -> new Contact());
    }
}
