package larkspur.backup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import larkspur.backup.v1.BaseManifest;
import larkspur.backup.v1.BaseRef;
import larkspur.backup.v1.ChainEnd;
import larkspur.storage.SealedName;

/**
 * A copy of a group's rows: the parts of its files, and then a manifest. The manifest may name sealed files in the folders of earlier
 * bases. All its methods that can fail block.
 */
record BaseFolder(BackupFiles files, String path) {
    static BaseFolder of(GroupFolder group, BaseRef base) {
        return new BaseFolder(
                group.files(),
                String.format(
                        Locale.ROOT,
                        "%s/bases/%012d-%016x",
                        group.chain(base.getChain()).path(),
                        base.getFirstSegment(),
                        base.getId()));
    }

    void writePart(int number, byte[] bytes) throws IOException {
        files.writeDense(partPath(path, number), bytes);
    }

    /** A manifest's files, each with the folder that has its parts. */
    List<BaseManifest.File> locate(BaseManifest manifest) {
        List<BaseManifest.File> located = new ArrayList<>();
        int ownParts = 0;
        for (BaseManifest.File file : manifest.getFilesList()) {
            boolean isOwn = file.getHome().isEmpty();
            located.add(
                    isOwn
                            ? file.toBuilder()
                                    .setHome(path)
                                    .setFirstPart(ownParts)
                                    .build()
                            : file);
            ownParts += isOwn ? file.getParts() : 0;
        }
        return located;
    }

    /** The paths of the parts of these {@linkplain #locate located} files, in order. */
    static List<String> partsOf(List<BaseManifest.File> located) {
        return located.stream()
                .flatMap(file -> IntStream.range(0, file.getParts())
                        .mapToObj(part -> partPath(file.getHome(), file.getFirstPart() + part)))
                .toList();
    }

    /** The paths of all the parts that it needs. There are none if it is not finished. */
    List<String> parts() throws IOException {
        try {
            return partsOf(locate(readManifest()));
        } catch (DamagedBackup _) {
            return List.of();
        }
    }

    /**
     * Its sealed files that a later base need not store again, by name. They are those of which the store still lists both copies, and
     * none if they were written with a former secret.
     */
    Map<String, BaseManifest.File> shareable() throws IOException {
        Map<String, BaseManifest.File> sound = new HashMap<>();
        if (finished().isEmpty() || files.needsOldSecret(path + "/manifest")) {
            return sound;
        }
        Set<String> homes = new HashSet<>();
        Set<String> listed = new HashSet<>();
        for (BaseManifest.File file : locate(readManifest())) {
            if (SealedName.is(file.getName()) && homes.add(file.getHome())) {
                listed.addAll(files.store().list(file.getHome()));
            }
            if (SealedName.is(file.getName())
                    && partsOf(List.of(file)).stream()
                            .allMatch(part -> listed.containsAll(BackupFiles.pathsOf(part)))) {
                sound.put(file.getName(), file);
            }
        }
        return sound;
    }

    /** Throws unless the store lists a copy of each part of these located files. It reads none. */
    void requirePresent(List<BaseManifest.File> located) throws IOException {
        Set<String> listed = new HashSet<>();
        for (String home :
                located.stream().map(BaseManifest.File::getHome).distinct().toList()) {
            files.store().list(home).forEach(name -> listed.add(BackupFiles.originalOf(name)));
        }
        for (String part : partsOf(located)) {
            if (!listed.contains(part)) {
                throw new DamagedBackup(part + " is missing");
            }
        }
    }

    /**
     * Reads parts in a circle until it has read all, or that many bytes, and mends those with one bad copy. It throws if both are bad.
     *
     * @return the part to go on from
     */
    int check(int from, long enoughBytes) throws IOException {
        List<String> parts = partsOf(locate(mendManifest()));
        int next = from;
        long bytes = 0;
        for (int read = 0; read < parts.size() && bytes < enoughBytes; read++) {
            next %= parts.size();
            bytes += files.mend(parts.get(next++)).length;
        }
        return next;
    }

    /** The same for all its parts but these. Returns what is wrong with each part of which both copies are bad. */
    Map<String, DamagedBackup> checkAllBut(Set<String> skipped) throws IOException {
        Map<String, DamagedBackup> damage = new LinkedHashMap<>();
        for (String part : partsOf(locate(mendManifest()))) {
            try {
                if (!skipped.contains(part)) {
                    var _ = files.mend(part);
                }
            } catch (DamagedBackup e) {
                damage.put(part, e);
            }
        }
        return damage;
    }

    void writeManifest(BaseManifest manifest) throws IOException {
        files.write(path + "/manifest", manifest.toByteArray());
    }

    BaseManifest readManifest() throws IOException {
        return BaseManifest.parseFrom(files.read(path + "/manifest"));
    }

    Optional<BaseRef> finished() throws IOException {
        try {
            return Optional.of(readManifest().getBase());
        } catch (DamagedBackup _) {
            return Optional.empty();
        }
    }

    /** The node that finished the base may have died before it had written the manifest's second copy, or made either durable. */
    BaseManifest mendManifest() throws IOException {
        return BaseManifest.parseFrom(files.mend(path + "/manifest"));
    }

    void writeEnd(ChainEnd end) throws IOException {
        files.write(path + "/end/note", end.toByteArray());
    }

    /** Deletes what failed writes of that have left. */
    void cancelWritesOfEnd() throws IOException {
        files.store().cancelUploads(path + "/end");
    }

    ChainEnd readEnd() throws IOException {
        return ChainEnd.parseFrom(files.read(path + "/end/note"));
    }

    void delete() throws IOException {
        deleteAllBut(Set.of());
    }

    /** @param parts those that later bases need */
    void deleteAllBut(Set<String> parts) throws IOException {
        files.store().cancelUploads(path);
        files.store()
                .delete(files.store().list(path).stream()
                        .filter(file -> !parts.contains(BackupFiles.originalOf(file)))
                        .toList());
    }

    private static String partPath(String folder, int number) {
        return folder + "/part-" + number;
    }
}
