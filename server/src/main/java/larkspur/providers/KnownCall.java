package larkspur.providers;

/** A call that has had a verdict. Whatever leads to the same records can find it. */
public record KnownCall(String order, String customer, String key) {}
