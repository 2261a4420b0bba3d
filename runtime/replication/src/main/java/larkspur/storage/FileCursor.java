package larkspur.storage;

import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Walks one sorted file's rows and deletes, up to a bound. It reads no block that the index shows to be of no use. */
final class FileCursor implements RowCursor {
    private final int age;

    private final SortedFile file;
    private final @Nullable Key to;
    private final BlockPool blocks;
    private @Nullable Block block;
    private int sectionNumber;
    private int blockNumber;
    private boolean isSealedList;

    FileCursor(SortedFile file, int age, @Nullable Key to, BlockPool blocks) {
        this.file = file;
        this.age = age;
        this.to = to;
        this.blocks = blocks;
    }

    @Override
    public int age() {
        return age;
    }

    @Override
    public EffectReader row() {
        return Objects.requireNonNull(block).row;
    }

    @Override
    public boolean seek(Key from, long head, OptionalLong prefixHash) {
        isSealedList = prefixHash.isPresent() && SealedName.is(file.name);
        sectionNumber = file.sectionOf(from, head);
        Section section = sectionNumber < 0 ? null : file.sections[sectionNumber];
        if (section == null
                || section.table != from.table()
                || (prefixHash.isPresent() && !section.mayHold(prefixHash.getAsLong()))) {
            return nextSection() && next();
        }
        if (!load(section.blockOf(from))) {
            return false;
        }
        while (next()) {
            if (row().compareTo(from) >= 0) {
                return true;
            }
        }
        return false;
    }

    @Override
    public boolean next() {
        while (!row().nextWithoutHash()) {
            boolean lastBlock = blockNumber + 1 == file.sections[sectionNumber].place.blocks();
            if (!(lastBlock ? nextSection() : load(blockNumber + 1))) {
                return false;
            }
        }
        return to == null || row().compareTo(to) < 0;
    }

    private boolean nextSection() {
        return file.hasSectionBefore(++sectionNumber, to) && load(0);
    }

    private boolean load(int number) {
        Section section = file.sections[sectionNumber];
        if (to != null && !section.mayStartBefore(number, to)) {
            return false;
        }
        if (block == null) {
            block = blocks.take();
        }
        blockNumber = number;
        if (isSealedList) {
            file.loadShared(section, number, block);
        } else {
            file.load(section, number, block);
        }
        return true;
    }

    @Override
    public void release() {
        if (block != null) {
            blocks.giveBack(block);
            block = null;
        }
    }
}
