package larkspur.storage;

import com.google.protobuf.ByteString;
import larkspur.platform.StorageFailure;

/**
 * One write. No effect depends on what it overwrites, so replicas that apply the same effects hold the same rows.
 *
 * @param value the row's value, nothing for a delete, or the key that ends a range
 */
public record Effect(Kind kind, Key key, ByteString value) {
    /** The numbers are part of the stored format. */
    public enum Kind {
        /** A put of a row that was absent. */
        INSERT(1),
        PUT(2),
        DELETE(3),
        DELETE_RANGE(4);

        final byte number;

        Kind(int number) {
            this.number = (byte) number;
        }

        static Kind of(int number) {
            return switch (number) {
                case 1 -> INSERT;
                case 2 -> PUT;
                case 3 -> DELETE;
                case 4 -> DELETE_RANGE;
                default -> throw new StorageFailure("A log entry holds an effect of the unknown kind " + number);
            };
        }
    }

    public int sizeBytes() {
        return key.bytes().length + value.size();
    }
}
