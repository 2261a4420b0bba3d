package larkspur.simulators;

/** What a provider can be asked to do. */
enum Operation {
    AUTHORIZE,
    CAPTURE,
    VOID,
    RESERVE,
    RELEASE,
    BOOK,
    UNBOOK,
    LOOKUP;

    private final String word = Json.word(this);

    @Override
    public String toString() {
        return word;
    }
}
