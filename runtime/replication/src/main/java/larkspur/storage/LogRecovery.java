package larkspur.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import larkspur.platform.Disk;
import org.jspecify.annotations.Nullable;

/**
 * Reads the shared log at a start. It passes over damage and goes on with the frames after it, since those say how far each group
 * had got, and may be the last copy of its latest entries.
 */
final class LogRecovery {
    final List<Segment> segments = new ArrayList<>();

    /** The first that was found. */
    @Nullable
    Corruption damage;

    /** Whether any was found since a segment last restated the groups' votes, so that a later vote may be missing. */
    boolean votesInDoubt;

    /** The groups that have a record after the last damage. */
    final Set<String> writtenSinceDamage = new HashSet<>();

    /** The last segment that a frame has said the log goes on in. It is whole, and must stay even if it is empty. */
    long promisedNumber;

    private final Disk disk;
    private final Function<String, GroupLog> groups;

    /** What the last frame so far says of the segment after its own, or 0. */
    private int promisedBytes;

    /** The last segment that was found to be cut short. That shows at its start, but what is lost is its end. */
    private long cutNumber;

    LogRecovery(Disk disk, Function<String, GroupLog> groups) {
        this.disk = disk;
        this.groups = groups;
    }

    void run() {
        Segment.numbers(disk).forEach(this::recover);
        if (promisedBytes > 0) {
            found(lacks(segments.getLast().number() + 1));
        }
    }

    private void recover(long number) {
        // A start without the log makes a blank first segment, which must not keep the log from being put back.
        if (damage == null
                && segments.size() == 1
                && segments.getFirst().number() == 1
                && segments.getFirst().end() == 0) {
            segments.removeFirst().close();
            disk.delete(Segment.path(1));
        }
        Segment previous = segments.isEmpty() ? null : segments.getLast();
        if (previous != null && previous.number() != number - 1) {
            found(lacks(number - 1));
        }
        Segment segment = new Segment(disk, number);
        segments.add(segment);
        requireSize(segment, promisedBytes);
        if (promisedBytes > 0 && segment.sizeBytes() >= promisedBytes) {
            promisedNumber = number;
        }
        promisedBytes = 0;
        segment.recover(body -> read(body, segment, previous), this::found);
    }

    private void read(ByteBuffer body, Segment segment, @Nullable Segment previous) {
        int version = Versions.requireUpTo("log", body.get(), SharedLog.VERSION);
        boolean restates = segment.end() == 0;
        if (restates) {
            // This tells a bad last frame of the segment before from a torn one, and that segment from a backup's.
            int statedEnd = body.getInt();
            int statedFingerprint = version == 1 ? 0 : body.getInt();
            requireSize(segment, version == 1 ? 0 : body.getInt());
            if (previous != null
                    && (statedEnd != previous.end() || (version > 1 && statedFingerprint != previous.fingerprint()))) {
                found(previous.damagedAt(previous.end()));
            }
        }
        votesInDoubt &= !restates || segment.number() == cutNumber;
        promisedBytes = 0;
        while (body.hasRemaining()) {
            byte[] name = new byte[Byte.toUnsignedInt(body.get())];
            body.get(name);
            if (name.length == 0) {
                promisedBytes = body.getInt();
            } else {
                readRecord(new String(name, UTF_8), body, segment, version);
            }
        }
    }

    private void readRecord(String group, ByteBuffer body, Segment segment, int version) {
        if (!groups.apply(group).recover(body, segment, version)) {
            found(segment.damagedAt(body.position()));
        } else if (damage != null && segment.number() != cutNumber) {
            writtenSinceDamage.add(group);
        }
    }

    private void requireSize(Segment segment, int leastBytes) {
        if (segment.sizeBytes() < leastBytes) {
            cutNumber = segment.number();
            found(new Corruption("The log's file " + Segment.path(segment.number()) + " has been cut short"));
        }
    }

    private static Corruption lacks(long number) {
        return new Corruption("The log lacks " + Segment.path(number));
    }

    private void found(Corruption next) {
        votesInDoubt = true;
        writtenSinceDamage.clear();
        if (damage == null) {
            damage = next;
        }
    }
}
