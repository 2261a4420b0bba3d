package larkspur.intake.keys;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalLong;
import larkspur.events.OrderRef;
import larkspur.intake.orders.OrderKeys;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.KeyRow;
import larkspur.intake.v1.OrderRow;
import larkspur.intake.v1.PlaceOrder;
import larkspur.spi.Bytes;
import larkspur.spi.Transaction;
import org.jspecify.annotations.Nullable;

/**
 * Clients' idempotency keys. A key never expires while its order is on the nodes. Once the order has left for the archive,
 * {@link KeySweeps} deletes it in time.
 */
public final class ClientKeys {
    private static final int DIGEST_BYTES = 14;
    /** Reused, since getting an instance costs more than computing a digest. */
    private static final ThreadLocal<MessageDigest> SHA_256 = ThreadLocal.withInitial(ClientKeys::sha256);

    private ClientKeys() {}

    /** A key's row is named by the bucket, then a digest of the customer and the key. */
    public record Key(ByteString row, long tokenDigest) {}

    public static Key keyOf(PlaceOrder request) {
        MessageDigest sha = SHA_256.get();
        byte[] customer = OrderRef.prefixOf(request.getCustomer()).toByteArray();
        sha.update(customer);
        byte[] digest = sha.digest(request.getIdempotencyKey().getBytes(UTF_8));
        // Salted with all of the key's digest, most of which is stored nowhere.
        sha.update(digest);
        long token = ByteBuffer.wrap(sha.digest(request.getPaymentToken().getBytes(UTF_8)))
                .getLong();
        byte[] row = Arrays.copyOf(customer, Short.BYTES + DIGEST_BYTES);
        System.arraycopy(digest, 0, row, Short.BYTES, DIGEST_BYTES);
        return new Key(UnsafeByteOperations.unsafeWrap(row), token);
    }

    /** Also takes the key's text, as its client sent it. */
    public static @Nullable KeyRow find(Transaction tx, Key key, String text) {
        return DatedKeys.lookUp(tx, text, () -> Optional.ofNullable(find(tx, key.row())))
                .orElse(null);
    }

    private static @Nullable KeyRow find(Transaction tx, ByteString name) {
        KeyRow row = Tables.CLIENT_KEYS.get(tx, name);
        return row != null ? row : KeyEpochs.find(tx, name);
    }

    /** The stamp of the order that has this order's key now. */
    public static OptionalLong holderOf(Transaction tx, OrderRef order, ByteString digest) {
        KeyRow row = find(tx, OrderKeys.keyNameOf(order.key(), digest));
        return row == null ? OptionalLong.empty() : OptionalLong.of(row.getStamp());
    }

    /** How long ago the order was accepted at the least, by the store's elapsed time. Nothing if it no longer has its key. */
    public static OptionalLong ageMillis(Transaction tx, OrderRef order, ByteString digest) {
        KeyRow row = Tables.CLIENT_KEYS.get(tx, OrderKeys.keyNameOf(order.key(), digest));
        return row == null || row.getStamp() != order.stamp() || row.getAcceptedElapsedMillis() == 0
                ? OptionalLong.empty()
                : OptionalLong.of(tx.elapsedMillis() - row.getAcceptedElapsedMillis());
    }

    /** Gives a key back to the order that a restore had lost, whichever order has it now. */
    public static void takeBack(Transaction tx, OrderRef order, ByteString digest) {
        DatedKeys.dropListOfHours(tx);
        Tables.CLIENT_KEYS.put(
                tx,
                OrderKeys.keyNameOf(order.key(), digest),
                KeyRow.newBuilder()
                        .setStamp(order.stamp())
                        .setContentLost(true)
                        .setAcceptedElapsedMillis(tx.elapsedMillis())
                        .build());
    }

    /** The key then returns its order whatever the content. It may have expired, and belong to a newer order. */
    public static void forgetContent(Transaction tx, OrderRef order, ByteString digest) {
        ByteString name = OrderKeys.keyNameOf(order.key(), digest);
        KeyRow row = Tables.CLIENT_KEYS.get(tx, name);
        if (row != null && row.getStamp() == order.stamp()) {
            Tables.CLIENT_KEYS.put(
                    tx,
                    name,
                    row.toBuilder().clearTokenDigest().setContentLost(true).build());
        }
    }

    /** Stores the key of a new order. The text is the key as its client sent it. */
    public static void open(Transaction tx, Key key, long stamp, String text) {
        KeyRow.Builder row = KeyRow.newBuilder()
                .setStamp(stamp)
                .setTokenDigest(key.tokenDigest())
                .setAcceptedElapsedMillis(tx.elapsedMillis());
        Tables.CLIENT_KEYS.insert(tx, key.row(), DatedKeys.withDate(row, text).build());
    }

    /** What providers are told of this key. */
    public static ByteString digestOf(String customer, String key) {
        return OrderKeys.keyDigestIn(keyOf(PlaceOrder.newBuilder()
                        .setCustomer(customer)
                        .setIdempotencyKey(key)
                        .build())
                .row());
    }

    /** Both a key's name and an order's begin with the bucket, in which a stamp is unique. */
    static ByteString bucketAndStamp(ByteString name, long stamp) {
        return name.substring(0, Short.BYTES).concat(Bytes.of(stamp));
    }

    /**
     * For an order that is leaving the nodes. Its key stays as it is, unless the next {@link KeySweeps sweep} would take the order to have
     * left already. The key may belong to a newer order by now, if this one came back late.
     */
    public static void retire(Transaction tx, OrderRef order, OrderRow stored) {
        if (order.stamp() > Tables.KEY_EPOCH.get(tx).getLeftThroughStamp()) {
            return;
        }
        ByteString name = OrderKeys.keyNameOf(order.key(), stored.getKeyDigest());
        KeyRow row = Tables.CLIENT_KEYS.get(tx, name);
        if (row != null && row.getStamp() == order.stamp()) {
            Tables.CLIENT_KEYS.put(
                    tx,
                    name,
                    row.toBuilder().setDueElapsedMillis(tx.elapsedMillis()).build());
        }
    }

    /**
     * Takes back the key of an order that is returning from the archive, if an earlier release has moved it into an epoch.
     *
     * @param archived the key's digest, of which earlier releases archived only the start, or nothing
     * @return the whole digest, or nothing if that is lost
     */
    public static ByteString recall(Transaction tx, OrderRef order, ByteString archived) {
        ByteString name = KeyEpochs.nameOf(tx, OrderKeys.keyNameOf(order.key(), archived), order.stamp());
        if (name != null && keepAgain(tx, name)) {
            return OrderKeys.keyDigestIn(name);
        }
        return archived.size() == DIGEST_BYTES ? archived : ByteString.EMPTY;
    }

    /** The same for an order that a restore had lost with its key. The key stays with any other order that has it now. */
    public static ByteString recallLost(Transaction tx, OrderRef order, ByteString archived) {
        if (archived.size() != DIGEST_BYTES) {
            return ByteString.EMPTY;
        }
        if (holderOf(tx, order, archived).isEmpty()) {
            takeBack(tx, order, archived);
        }
        return archived;
    }

    /** Takes a key back from its epoch, since its order is on the nodes. */
    static void reinstate(Transaction tx, OrderRef order, ByteString stored, ByteString name) {
        if (keepAgain(tx, name)) {
            StoredOrder.scanned(tx, order.key(), stored).change(state -> state.keyDigest = OrderKeys.keyDigestIn(name));
        }
    }

    private static boolean keepAgain(Transaction tx, ByteString name) {
        KeyRow row = KeyEpochs.take(tx, name);
        if (row != null) {
            Tables.CLIENT_KEYS.put(
                    tx,
                    name,
                    row.toBuilder().clearMayExpire().clearDueElapsedMillis().build());
        }
        return row != null;
    }

    private static MessageDigest sha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }

    /** If its time of acceptance has yet to come, one of the two clocks was wrong, and the store's elapsed time decides. */
    public static boolean isAsOldAs(Transaction tx, OrderRef ref, OrderRow row, long ageMillis) {
        long byTheClock = tx.wallMillis() - StoredOrder.acceptedAt(ref, row.getStampAheadMillis());
        return (byTheClock < 0 ? ageMillis(tx, ref, row.getKeyDigest()).orElse(byTheClock) : byTheClock) >= ageMillis;
    }
}
