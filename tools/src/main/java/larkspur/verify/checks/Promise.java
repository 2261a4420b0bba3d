package larkspur.verify.checks;

/** Everything that Larkspur promises, with the things that a check of it counts. */
public enum Promise {
    P1("An accepted order and its event survive", "accepted orders"),
    P2("Accepted orders are never lost", "orders"),
    P3("Never charged twice", "orders"),
    P4("Never reserved twice", "orders"),
    P5("Never shipped twice", "orders"),
    P6("Status only moves forward", "sightings"),
    P7("The owner sees it immediately", "reads and lists"),
    P8("Orders are accepted up to the backlog limit", "answers"),
    P9("Refusal is explicit, and never of an accepted key", "tries"),
    P10("Status shows the attempt and the reason", "open states"),
    P11("After the retry budget it reads stuck", "waiting or stuck states"),
    P12("Stuck means uncharged", "stuck sightings"),
    P13("Stuck orders can be replayed", "orders"),
    P14("Every order settles", "orders"),
    P15("Status is honest", "sightings"),
    P16("All or nothing", "final orders"),
    P17("Retries and double clicks make one order", "keys"),
    P18("No phantom orders", "orders"),
    P19("The right things, in a safe sequence", "provider calls"),
    P20("No overselling and no false \"sold out\"", "orders"),
    P21("Recovery is no stampede", "providers"),
    P22("A poison order blocks nothing else", ""),
    P23("A crash blocks no partition and redelivers little", ""),
    P24("Dedup records are bounded", ""),
    P25("It carries the stated load", ""),
    P26("It scales with nodes", ""),
    P27("It is built as a saga with outbox and inbox", ""),
    P28("A cancellation's answer stands", "cancellations"),
    P29("Each refund is paid once, within the total", "refunds"),
    P30("One key adds one shipment, for good", "shipments"),
    P31("An erasure takes its customer's data and no other", "erased orders"),
    P32("An order leaves a wait only by a pass or a timeout", "waits"),
    P33("A customer's orders stay within their claims' limits", "claims"),
    P34("A payment waits for its shopper only as the order asked", "checkouts"),
    P35("An order is booked and charged as its passes amended it", "amendments"),
    CONTRACT("Answers keep the API's rules", "sightings");

    public final String title;
    public final String unit;

    Promise(String title, String unit) {
        this.title = title;
        this.unit = unit;
    }
}
