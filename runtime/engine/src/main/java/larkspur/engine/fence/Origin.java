package larkspur.engine.fence;

/**
 * Who sends a request, and how far that sender had got, as the headers {@code Caller} and {@code Position} spell them. All the
 * requests that follow one commit share one object.
 */
public record Origin(String caller, String position) {}
