package larkspur.engine.transactions;

import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import com.google.protobuf.ByteString;

/** Writes, for each seed, every state that intake commits and every event of its feed, without their versions. */
public final class Trace {
    private static final ThreadLocal<List<String>> LINES = ThreadLocal.withInitial(ArrayList::new);
    private static final Set<String> LEFT_OUT = Set.of("version", "stamp", "currency", "keyDigest", "countedAt", "outage");

    public static void main(String[] arguments) throws Exception {
        var of = Class.forName("larkspur.simulation.Run").getDeclaredMethod("of", long.class);
        of.setAccessible(true);
        long first = Long.parseLong(arguments[1]);
        LongStream.range(first, first + Long.parseLong(arguments[2])).parallel().forEach(seed -> {
            try {
                LINES.get().clear();
                Object run = of.invoke(null, seed);
                var failures = run.getClass().getDeclaredMethod("failures");
                failures.setAccessible(true);
                LINES.get().add("END - " + flat(failures.invoke(run)));
                Files.write(Path.of(arguments[0], "" + seed), LINES.get());
            } catch (Exception e) {
                throw new IllegalStateException(e);
            }
        });
    }

    static void state(ByteString key, long millis, Object state) {
        StringBuilder line = new StringBuilder("STATE " + HexFormat.of().formatHex(key.toByteArray()) + " |at=" + millis);
        for (Field field : state.getClass().getDeclaredFields()) {
            try {
                field.setAccessible(true);
                Object value = field.get(state);
                if (!LEFT_OUT.contains(field.getName()) && !(value instanceof ByteString)) {
                    line.append(" |" + field.getName() + "=" + flat(value instanceof long[] all ? Arrays.toString(all) : value));
                }
            } catch (IllegalAccessException e) {
                throw new IllegalStateException(e);
            }
        }
        LINES.get().add(line.toString());
    }

    static void event(Object event) {
        LINES.get().add("EVENT - " + flat(event).replaceAll("version: \\d+ ", ""));
    }

    private static String flat(Object value) {
        return String.valueOf(value).replaceAll("\\s+", " ").replaceAll("ByteString@\\w+", "");
    }
}
