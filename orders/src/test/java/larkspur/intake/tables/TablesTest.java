package larkspur.intake.tables;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import larkspur.spi.Cell;
import larkspur.spi.Table;
import org.junit.jupiter.api.Test;

/** Two tables with one letter would overwrite each other's rows. */
class TablesTest {
    @Test
    void noTwoShareALetter() throws ReflectiveOperationException {
        List<String> letters = new ArrayList<>();
        for (Field field : Tables.class.getDeclaredFields()) {
            addLetters(read(field, null), letters);
        }

        assertThat(letters)
                .as("a table, a cell, a list of cells, and all the others")
                .contains("o", "t.", "p.", "bc")
                .allSatisfy(one -> assertThat(letters)
                        .filteredOn(other -> other.startsWith(one))
                        .hasSize(1));
    }

    @Test
    void noneIsDeclaredElsewhere() throws IOException {
        try (Stream<Path> files = Files.walk(Path.of("src/main/java/larkspur/intake"))) {
            assertThat(files.filter(Files::isRegularFile))
                    .filteredOn(file -> !file.endsWith("Tables.java"))
                    .isNotEmpty()
                    .allSatisfy(file -> assertThat(file).content().doesNotContain("new Table<", "new Cell<"));
        }
    }

    private static void addLetters(Object constant, List<String> letters) throws ReflectiveOperationException {
        switch (constant) {
            case Table<?> table ->
                letters.add(table.name()
                        + (table.isSingle()
                                ? "."
                                : Objects.requireNonNullElse(
                                                (ByteString) read(Table.class.getDeclaredField("section"), table),
                                                ByteString.EMPTY)
                                        .toStringUtf8()));
            case Cell<?> cell -> addLetters(read(Cell.class.getDeclaredField("table"), cell), letters);
            case Iterable<?> items -> {
                for (Object item : items) {
                    addLetters(item, letters);
                }
            }
            default -> {}
        }
    }

    private static Object read(Field field, Object owner) throws IllegalAccessException {
        field.setAccessible(true);
        return field.get(owner);
    }
}
