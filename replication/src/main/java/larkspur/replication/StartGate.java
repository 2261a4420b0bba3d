package larkspur.replication;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import larkspur.replication.v1.Answer;
import larkspur.replication.v1.Ask;
import larkspur.replication.v1.Envelope;
import larkspur.replication.v1.Raft;
import larkspur.replication.v1.UnknownTicket;
import larkspur.storage.GroupLog;
import larkspur.storage.Position;

/**
 * Keeps a replica whose disk is old or empty from undoing a commit. It can't tell that it is one, so every start is gated.
 *
 * <p>Any vote or acknowledgement that it forgot, and that counted, is on a peer's disk. So it asks every peer for its term and
 * last position before it takes part. It treats its vote in the highest term as spent. Until its own log reaches the highest
 * position, the floor, it does not stand, and votes only for logs that do.
 *
 * <p>A forgotten message that is still on its way must never count. An answer therefore carries a new ticket, and from then
 * on the peer hears only messages that show it. The rule is checked in models/start-gate.pml.
 */
final class StartGate {
    private static final long NO_TICKET = 0;

    private static final class Peer {
        long life;
        long ticketGiven = NO_TICKET;
        long ticketHeld = NO_TICKET;
        boolean answered;
        Position reported = Position.START;
    }

    private final int self;
    private final GroupLog log;
    private final RandomGenerator random;
    private final BiConsumer<Integer, Envelope.Builder> send;
    private final Map<Integer, Peer> peers = new TreeMap<>();
    private final long life;
    private int highestTerm;
    private Position floor = Position.START;
    private boolean open;
    private boolean pastFloor;

    StartGate(
            int self,
            List<Integer> nodes,
            GroupLog log,
            RandomGenerator random,
            BiConsumer<Integer, Envelope.Builder> send) {
        this.self = self;
        this.log = log;
        this.random = random;
        this.send = send;
        this.life = random.nextLong();
        nodes.stream().filter(node -> node != self).forEach(node -> peers.put(node, new Peer()));
    }

    /** Asks the peers whose ticket this replica lacks, and those that it waits for. */
    void ask() {
        List<Integer> awaited = waitingFor();
        peers.forEach((node, peer) -> {
            if (peer.ticketHeld == NO_TICKET || awaited.contains(node)) {
                ask(node);
            }
        });
    }

    private void ask(int node) {
        send.accept(node, Envelope.newBuilder().setAsk(Ask.newBuilder().setLife(life)));
    }

    /** Returns whether the peer may have restarted, in which case nothing that it acknowledged may be counted any longer. */
    boolean answer(int from, Ask ask) {
        Peer peer = peer(from);
        boolean restarted = peer.ticketGiven == NO_TICKET || peer.life != ask.getLife();
        if (restarted) {
            // Lives have no order, so this may be a late ask from a dead one. Its ticket is new too, and reaches
            // nobody.
            peer.life = ask.getLife();
            peer.ticketGiven = random.nextLong() | 1;
            peer.ticketHeld = NO_TICKET;
            ask(from);
        }
        Answer.Builder answer = Answer.newBuilder()
                .setLife(ask.getLife())
                .setTicket(peer.ticketGiven)
                .setTerm(log.term())
                .setLast(Positions.write(log.last()));
        send.accept(from, Envelope.newBuilder().setAnswer(answer));
        return restarted;
    }

    /** Returns whether this replica can now be heard by a peer that could not hear it before. */
    boolean take(int from, Answer answer) {
        Peer peer = peer(from);
        if (answer.getLife() != life) {
            return false;
        }
        // Any one answer is enough. The lowest is kept, or it could wait for an entry that has since gone with a peer's
        // disk.
        Position last = Positions.read(answer.getLast());
        peer.reported = peer.answered && last.reaches(peer.reported) ? peer.reported : last;
        peer.answered = true;
        floor = Collections.max(
                peers.values().stream().map(each -> each.reported).toList());
        highestTerm = Math.max(highestTerm, answer.getTerm());
        boolean isNew = peer.ticketHeld != answer.getTicket();
        peer.ticketHeld = answer.getTicket();
        return isNew;
    }

    void ticketRefused(int from) {
        ask(from);
    }

    /** Returns true once, when every peer has answered. Raft may then start. */
    boolean tryOpen() {
        if (open || !peers.values().stream().allMatch(peer -> peer.answered)) {
            return false;
        }
        open = true;
        log.vote(Math.max(highestTerm, Math.max(log.term(), log.last().term())), self);
        return true;
    }

    boolean isPastFloor() {
        pastFloor = pastFloor || (open && log.positionOf(log.syncedIndex()).reaches(floor));
        return pastFloor;
    }

    /** The peers that have not answered, or else those whose logs it must reach. */
    List<Integer> waitingFor() {
        return peers.keySet().stream()
                .filter(node -> open ? !isPastFloor() && peer(node).reported.equals(floor) : !peer(node).answered)
                .toList();
    }

    boolean admits(int from, Raft message) {
        if (message.getTicket() != peer(from).ticketGiven) {
            send.accept(from, Envelope.newBuilder().setUnknownTicket(UnknownTicket.getDefaultInstance()));
            return false;
        }
        return !message.hasVoteRequest()
                || isPastFloor()
                || Positions.read(message.getVoteRequest().getLast()).reaches(floor);
    }

    /** Sends a Raft message, unless the peer would refuse it. */
    void pass(int to, Raft.Builder message) {
        long ticket = peer(to).ticketHeld;
        if (ticket != NO_TICKET) {
            send.accept(to, Envelope.newBuilder().setRaft(message.setTicket(ticket)));
        }
    }

    boolean isPeer(int node) {
        return peers.containsKey(node);
    }

    private Peer peer(int node) {
        return Objects.requireNonNull(peers.get(node));
    }
}
