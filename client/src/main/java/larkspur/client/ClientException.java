package larkspur.client;

/** A request that the cluster would not take, or that got no decision after every try. */
public final class ClientException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient Problem problem;

    ClientException(String what, Problem problem) {
        super(what + ": " + problem);
        this.problem = problem;
    }

    public Problem problem() {
        return problem;
    }
}
