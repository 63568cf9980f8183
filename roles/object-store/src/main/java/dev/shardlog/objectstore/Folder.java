package dev.shardlog.objectstore;

import dev.shardlog.objectstore.InventoryFiles.Place;
import dev.shardlog.runtime.Disk;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The names of the files that a start finds, by kind. */
record Folder(boolean hasRootOrSpare, Set<String> sheets, Set<String> objects) {
    /** Deletes drafts, and moves any object out from under a name of the inventory or another's draft. It refuses
     * a disk that is marked for another place. It blocks. */
    static Folder survey(Disk disk, FileCleaner janitor, Place place) throws IOException {
        List<String> names = disk.names();
        Set<String> sheets = new LinkedHashSet<>();
        Set<String> objects = LinkedHashSet.newLinkedHashSet(names.size());
        boolean hasRootOrSpare = false;
        for (String name : names) {
            Place marked = Place.ofMark(name);
            if (name.endsWith(ObjectFile.DRAFT)) {
                ObjectFile found = openUnlisted(disk, janitor, name);
                if (found == null || found.name().equals(name)) {
                    disk.delete(name);
                } else {
                    objects.add(found.name());
                }
            } else if (name.endsWith(ObjectFile.SUFFIX)) {
                objects.add(name);
            } else if (marked != null) {
                place.requireSameKeysAs(marked);
                ObjectFile misplaced = janitor.moveIfMisplaced(name, List.of());
                if (misplaced != null) {
                    objects.add(misplaced.name());
                }
            } else if (name.endsWith(Inventory.SUFFIX)
                    || name.equals(InventoryFiles.ROOT)
                    || name.equals(DiskSpace.SPARE_FILE)) {
                ObjectFile misplaced = janitor.moveIfMisplaced(name, List.of());
                if (misplaced != null) {
                    objects.add(misplaced.name());
                } else if (name.endsWith(Inventory.SUFFIX)) {
                    sheets.add(name);
                } else {
                    hasRootOrSpare = true;
                }
            }
        }
        return new Folder(hasRootOrSpare, sheets, objects);
    }

    /**
     * Opens a file that is on no list, and renames it if it is misplaced. A misdirected write can put one file's header on
     * another, so a header in an odd place proves nothing alone. It blocks.
     */
    static @Nullable ObjectFile openUnlisted(Disk disk, FileCleaner janitor, String name) throws IOException {
        ObjectFile first = ObjectFile.open(disk, name);
        ObjectFile file = first != null ? first : ObjectFile.openBySecondHeader(disk, name);
        if (file == null || file.header().entries().isEmpty()) {
            return null;
        }
        return ObjectFile.versionOf(name) == file.header().entries().getFirst().version()
                ? file
                : janitor.moveIfMisplaced(name, List.of());
    }

    /** A disk that has lost only its root is not empty. */
    boolean isEmpty() {
        return !hasRootOrSpare && sheets.isEmpty() && objects.isEmpty();
    }
}
