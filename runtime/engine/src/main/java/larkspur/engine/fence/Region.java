package larkspur.engine.fence;

/**
 * One region of one provider, such as region 0 of {@code payment}.
 *
 * @param serves false for a region that has no customers, and is listed only for the calls that it has had
 */
public record Region(String provider, int number, boolean serves, Witness witness) {
    public Region(String provider, int number, Witness witness) {
        this(provider, number, true, witness);
    }

    /** The last part of its callers' names. */
    public String name() {
        return provider + "-r" + number;
    }
}
