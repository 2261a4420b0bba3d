package larkspur.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import larkspur.intake.v1.Chore;
import larkspur.intake.v1.Label;
import larkspur.platform.Loop;

/**
 * Makes sure that this node's vault is the cluster's archive. One node writes a label with a random id, and no order is archived
 * until a second node has found it. From then on a vault without that label, such as an empty mount point, is not written to.
 */
final class Labels {
    private static final Duration PERIOD = Duration.ofSeconds(2);
    private static final int KEEPER = 0;

    private final Loop loop;
    private final RandomGenerator random;
    private final Intakes intakes;
    private final Vault vault;
    private final Errands errands;
    private Label label = Label.getDefaultInstance();
    private boolean found;

    Labels(Loop loop, RandomGenerator random, Intakes intakes, Vault vault, Errands errands) {
        this.loop = loop;
        this.random = random;
        this.intakes = intakes;
        this.vault = vault;
        this.errands = errands;
        loop.execute(this::look);
    }

    /** The archive's id, if orders may go there now. */
    Optional<String> usable() {
        return found && label.getSettled() ? Optional.of(label.getId()) : Optional.empty();
    }

    /** Blocks, and throws unless the vault has the label. */
    static String require(Vault vault, String id) throws IOException {
        if (!has(vault, id)) {
            throw new IOException(
                    ("%s has no %s. It is not mounted, is another cluster's archive, or is not the place that"
                                    + " the other nodes use")
                            .formatted(vault, pathOf(id)));
        }
        return id;
    }

    /** A folder with an id for its name counts even if its label has been lost. */
    static List<String> idsIn(Vault vault) throws IOException {
        return vault.folders().stream()
                .filter(name -> name.matches("[0-9a-f]{16}"))
                .sorted()
                .toList();
    }

    private void look() {
        if (label.getSettled()) {
            check();
            return;
        }
        intakes.ask(KEEPER, Chore.newBuilder().setReadLabel(true), reply -> {
            reply.ifPresent(known -> label = known.getChore().getLabel());
            if (reply.isPresent() && (intakes.leads(KEEPER) || !label.getId().isEmpty())) {
                check();
            } else {
                loop.schedule(PERIOD, this::look);
            }
        });
    }

    private void check() {
        String id = label.getId();
        String fresh = HexFormat.of().toHexDigits(random.nextLong());
        // Until it is settled, the label may be one that a node with a mistaken --archive wrote.
        boolean mayWrite = !label.getSettled() && intakes.leads(KEEPER);
        errands.run(() -> mayWrite && !has(vault, id) ? write(fresh) : require(vault, id), seen -> {
            found = seen.isPresent();
            if (seen.isEmpty() || label.getSettled()) {
                loop.schedule(PERIOD, this::look);
                return;
            }
            Label.Builder sighting = Label.newBuilder()
                    .setId(seen.get())
                    .setSeenBy(intakes.self())
                    .setSettled(intakes.isAlone());
            intakes.ask(KEEPER, Chore.newBuilder().setSight(sighting), reply -> {
                reply.ifPresent(known -> label = known.getChore().getLabel());
                found = label.getId().equals(seen.get());
                loop.schedule(PERIOD, this::look);
            });
        });
    }

    private String write(String id) throws IOException {
        vault.put(pathOf(id), textOf(id));
        return require(vault, id);
    }

    private static boolean has(Vault vault, String id) throws IOException {
        try {
            return !id.isEmpty() && Arrays.equals(textOf(id), vault.read(pathOf(id), 0, textOf(id).length));
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    private static String pathOf(String id) {
        return id + "/label";
    }

    private static byte[] textOf(String id) {
        return ("Larkspur archive, format 1, " + id + "\n").getBytes(UTF_8);
    }
}
