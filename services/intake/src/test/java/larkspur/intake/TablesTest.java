package larkspur.intake;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import larkspur.rules.Cell;
import larkspur.rules.Table;
import org.junit.jupiter.api.Test;

/** Each class names its own tables, and two with one letter would overwrite each other's rows. */
class TablesTest {
    @Test
    void noTwoShareALetter() throws ReflectiveOperationException {
        List<Character> letters = new ArrayList<>();
        for (String file : new File("src/main/java/larkspur/intake").list((_, name) -> !name.contains("-"))) {
            for (Field field : Class.forName("larkspur.intake." + file.replace(".java", ""))
                    .getDeclaredFields()) {
                if (Modifier.isStatic(field.getModifiers())) {
                    addLetters(read(field, null), letters);
                }
            }
        }

        assertThat(letters)
                .as("a table, a cell, a list of cells, and all the others")
                .contains('o', 't', 'p')
                .doesNotHaveDuplicates();
    }

    private static void addLetters(Object constant, List<Character> letters) throws ReflectiveOperationException {
        switch (constant) {
            case Table<?> table -> letters.add(table.name());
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
