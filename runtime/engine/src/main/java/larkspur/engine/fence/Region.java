package larkspur.engine.fence;

/** One region of one provider, such as region 0 of {@code payment}. */
public record Region(String provider, int number, Witness witness) {
    /** The last part of its callers' names. */
    public String name() {
        return provider + "-r" + number;
    }
}
