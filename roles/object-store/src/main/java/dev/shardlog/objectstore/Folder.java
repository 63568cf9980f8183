package dev.shardlog.objectstore;

import dev.shardlog.runtime.Disk;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The names of the files that a start finds, by kind. */
record Folder(boolean hasRootOrSpare, Set<String> sheets, Set<String> objects) {
    /** Deletes drafts, and moves any object out from under a name of the inventory. It blocks. */
    static Folder survey(Disk disk, Janitor janitor) throws IOException {
        List<String> names = disk.names();
        Set<String> sheets = new LinkedHashSet<>();
        Set<String> objects = LinkedHashSet.newLinkedHashSet(names.size());
        boolean hasRootOrSpare = false;
        for (String name : names) {
            if (name.endsWith(ObjectFile.DRAFT)) {
                disk.delete(name);
            } else if (name.endsWith(ObjectFile.SUFFIX)) {
                objects.add(name);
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

    /** A disk that has lost only its root is not empty. */
    boolean isEmpty() {
        return !hasRootOrSpare && sheets.isEmpty() && objects.isEmpty();
    }
}
