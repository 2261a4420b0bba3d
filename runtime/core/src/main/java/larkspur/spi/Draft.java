package larkspur.spi;

/** A subject's state that a rule is still changing. Its service {@linkplain Service#finish finishes} it when the rule has returned. */
public interface Draft {
    Subject subject();
}
