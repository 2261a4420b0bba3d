package larkspur.providers;

import java.util.List;
import larkspur.events.JsonBuffer;
import larkspur.events.JsonScanner;
import org.jspecify.annotations.Nullable;

/** A few strings that most answers have. They are recognized by their bytes, so none is copied, checked or hashed again. */
final class UsualWords {
    private final List<String> words;
    private final byte[][] quoted;

    UsualWords(String... words) {
        this.words = List.of(words);
        this.quoted = this.words.stream()
                .map(word -> JsonBuffer.fragment("'" + word + "'"))
                .toArray(byte[][]::new);
    }

    /** Moves past the string at the cursor and returns it, if it is one of these. */
    @Nullable
    String read(JsonScanner in) {
        for (int index = 0; index < quoted.length; index++) {
            if (in.skip(quoted[index])) {
                return words.get(index);
            }
        }
        return null;
    }
}
