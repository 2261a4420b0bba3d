package larkspur.intake.orders;

import com.google.protobuf.ByteString;
import java.util.List;
import larkspur.intake.v1.OrderRow.Letter;

/**
 * The first half of a replay, in which payment replaces the hold of an order that is at the warehouse. The order keeps its step, but
 * it waits for payment, and is stuck at payment if that gives up.
 *
 * @param steps the warehouse's parked work, which is taken up once the new hold stands
 * @param events intake's own parked envelopes, likewise
 */
public record Renewal(List<Letter> steps, List<ByteString> events) {}
