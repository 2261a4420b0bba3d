package larkspur.node;

import java.util.List;
import java.util.stream.Stream;
import larkspur.node.v1.Welcome;
import larkspur.storage.Checksum;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * Tells which of two welcomes has the later settings, since a node on an old disk remembers keys that have been revoked. A founder's
 * own answer is always the latest. Of two others, the one that a founder gave out later is, unless a node has seen a founder's clock go
 * back between them. It notes no other change, since one may be taken back, and nodes on new disks would not know that.
 * Whatever the clocks say, settings with a {@linkplain RevokedKeys revoked key} are not the later ones.
 */
final class SettingsOrder {
    static final int MOST_REPLACED = 64;

    private SettingsOrder() {}

    static boolean isLater(Welcome one, Welcome other) {
        return seemsLater(one, other) && !RevokedKeys.wouldReturn(one, other);
    }

    /** Also true if nothing orders the two. */
    static boolean mayBeLater(Welcome offered, Welcome held) {
        return !seemsLater(held, offered) && !RevokedKeys.wouldReturn(offered, held);
    }

    private static boolean seemsLater(Welcome one, Welcome other) {
        if (one.getFirstHand() || other.getFirstHand()) {
            return !other.getFirstHand();
        }
        boolean replaces = one.getReplacedList().contains(checksumOf(other));
        boolean isReplaced = other.getReplacedList().contains(checksumOf(one));
        return (replaces == isReplaced || checksumOf(one) == checksumOf(other))
                ? one.getIssuedMillis() > other.getIssuedMillis()
                : replaces;
    }

    /** The source, with all that is known of the settings before it, for a node that has gone by the former ones. */
    static Welcome succeed(Welcome former, Welcome source) {
        boolean same = checksumOf(former) == checksumOf(source);
        if (!same && !source.getFirstHand()) {
            return source;
        }
        boolean clockWentBack = source.getIssuedMillis() <= former.getIssuedMillis();
        List<Integer> replaced = Stream.of(
                        (!same && clockWentBack) ? List.of(checksumOf(former)) : List.<Integer>of(),
                        source.getReplacedList(),
                        former.getReplacedList())
                .flatMap(List::stream)
                .distinct()
                .limit(MOST_REPLACED)
                .toList();
        return source.toBuilder()
                .setIssuedMillis(((same && clockWentBack) ? former : source).getIssuedMillis())
                .clearReplaced()
                .addAllReplaced(replaced)
                .build();
    }

    /** The welcome with the source's settings, and with its own number and map. */
    static Welcome withSettingsOf(Welcome source, Welcome welcome) {
        return source.toBuilder()
                .setNode(welcome.getNode())
                .setMap(welcome.getMap())
                .setConfirmed(welcome.getConfirmed())
                .build();
    }

    /** Each process writes the entries of a map in an order of its own. */
    private static int checksumOf(Welcome welcome) {
        return Checksum.of(JsonMapper.shared()
                .writer(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
                .writeValueAsBytes(Applicant.settingsOf(welcome)));
    }
}
