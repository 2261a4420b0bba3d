package larkspur.api;

/** What a member of staff needs for each route. A route that is not named here needs {@link #OPERATE}, unless it only reads. */
final class Scopes {
    /** All that the operator's key may do. */
    static final String OPERATE = "operate";

    /** Needed beside the scope of the pass, so that whoever reviews orders can't send their goods elsewhere. */
    static final String AMEND = "amend";

    static final String READ = "read";

    private static final String ORDER = "POST /v1/customers/{customer}/orders/{id}/";

    private Scopes() {}

    static String neededFor(Call call, Route route) {
        return switch (route.name()) {
            case ORDER + "refunds" -> "refund";
            case ORDER + "cancel" -> "cancel";
            case ORDER + "waits/{name}/pass", ORDER + "waits/{name}/wake" -> "pass:" + call.waitName();
            // A webhook's address may hold a secret.
            case "GET " + SettingsEndpoints.PATH -> OPERATE;
            default -> route.method().equals("GET") ? READ : OPERATE;
        };
    }

    static boolean isKnown(String word) {
        return word.matches("read|refund|cancel|amend|operate|pass:.+");
    }

    static boolean allow(StaffTokens.Member member, String needed) {
        return member.scopes().contains(needed) || member.scopes().contains(OPERATE);
    }

    static void require(StaffTokens.Member member, String needed) {
        if (!allow(member, needed)) {
            throw new Problem(
                            403,
                            "forbidden",
                            "This needs the scope " + Problem.echo(needed) + ", which the token lacks.")
                    .in("Authorization");
        }
    }
}
