package larkspur.storage;

import java.util.ArrayList;
import java.util.List;

/**
 * Picks the few of a store's files that a read must look into, by their filters. It first finds each file's section, and then brings
 * all their filters' words into the CPU's cache at once. Asking file after file would wait for each miss in turn.
 */
final class FileSieve {
    private int[] sections = new int[0];

    /** Keeps the compiler from removing the loads. */
    @SuppressWarnings("unused")
    private long loaded;

    /** Those that may have a row under the key, or hide one. */
    List<SortedFile> forKey(List<SortedFile> files, Key key, long hash) {
        return pick(files, key, key, hash);
    }

    /** The same for a range whose bounds share a prefix. */
    List<SortedFile> forPrefix(List<SortedFile> files, Key from, Key to) {
        return pick(files, from, to, BloomFilter.prefixHash(from));
    }

    private List<SortedFile> pick(List<SortedFile> files, Key from, Key to, long hash) {
        if (sections.length < files.size()) {
            sections = new int[files.size()];
        }
        long head = from.head();
        for (int age = 0; age < files.size(); age++) {
            sections[age] = files.get(age).sectionOf(from, head);
        }
        long sum = 0;
        for (int age = 0; age < files.size(); age++) {
            sum += sections[age] < 0
                    ? 0
                    : files.get(age).sections[sections[age]].firstFilterWord(hash);
        }
        loaded = sum;
        List<SortedFile> picked = new ArrayList<>();
        for (int age = 0; age < files.size(); age++) {
            SortedFile file = files.get(age);
            if (file.mayHold(sections[age], from, hash)
                    || file.hasSectionBefore(sections[age] + 1, to)
                    || !file.ranges.isEmpty()) {
                picked.add(file);
            }
        }
        return picked;
    }
}
