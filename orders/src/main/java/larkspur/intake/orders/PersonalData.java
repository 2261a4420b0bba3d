package larkspur.intake.orders;

import com.google.protobuf.ByteString;
import larkspur.events.v1.Basket;
import larkspur.events.v1.Line;
import larkspur.spi.Bytes;

/** Says which parts of an order an erasure removes: the address, and the metadata of the order and of each line. */
public final class PersonalData {
    private PersonalData() {}

    static ByteString removedFrom(ByteString basket) {
        Basket.Builder rest =
                Bytes.decode(Basket.parser(), basket).toBuilder().clearShipTo().clearMetadata();
        rest.getLinesBuilderList().forEach(Line.Builder::clearMetadata);
        return rest.build().toByteString();
    }
}
