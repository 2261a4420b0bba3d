package larkspur.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import larkspur.transport.Headers;

/**
 * Spells who has asked for a change, as the records keep it. The part before a colon says how the caller got in, so a name that a key's
 * holder merely claims can't pass for one that the identity provider has signed.
 */
final class Authors {
    static final String STOREFRONT = "storefront";
    static final String OPERATOR = "operator";
    static final String CLUSTER_SECRET = "cluster-secret";

    private static final int LONGEST_NAME = 255;
    static final String RULE = "1 to " + LONGEST_NAME + " printable characters";

    private Authors() {}

    static String ofStaff(String name) {
        return "staff:" + name;
    }

    /** The holder of a key, with the person whom it names in Acting-For, if any. */
    static String ofKey(String role, Headers headers) {
        String given = headers.get("acting-for");
        if (given == null || given.isBlank()) {
            return role;
        }
        String name = decoded(given).strip();
        if (!isName(name)) {
            throw Problem.invalid("Acting-For", "must have " + RULE);
        }
        return role + ":" + name;
    }

    /** Persian and Indic names are spelt with the two invisible joiners. */
    static boolean isName(String name) {
        return !name.isBlank() && name.length() <= LONGEST_NAME && name.matches("[\\P{C}\\u200C\\u200D]+");
    }

    /** Clients send a header's letters as UTF-8 or as Latin-1, and hardly any name in the latter is valid in the former. */
    private static String decoded(String latin1) {
        try {
            return UTF_8.newDecoder()
                    .decode(ByteBuffer.wrap(latin1.getBytes(ISO_8859_1)))
                    .toString();
        } catch (CharacterCodingException _) {
            return latin1;
        }
    }
}
