package larkspur.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Brings a hash's words of all a store's filters into the CPU's cache at once. Asking file after file waits for each miss in turn,
 * since the search for the next file's section is too long for the CPU to look past.
 */
final class FilterPrefetch {
    private @Nullable Section[] sections = new Section[0];

    /** Keeps the compiler from removing the loads. */
    @SuppressWarnings("unused")
    private long loaded;

    void run(List<SortedFile> files, Key key, long hash) {
        if (sections.length < files.size()) {
            sections = new Section[files.size()];
        }
        long head = key.head();
        for (int age = 0; age < files.size(); age++) {
            SortedFile file = files.get(age);
            int number = file.sectionOf(key, head);
            sections[age] = number < 0 ? null : file.sections[number];
        }
        long sum = 0;
        for (int age = 0; age < files.size(); age++) {
            Section section = sections[age];
            sum += section == null ? 0 : section.firstFilterWord(hash);
        }
        loaded = sum;
    }
}
