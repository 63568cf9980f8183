package dev.shardlog.index.store;

/**
 * What a {@link TermMaker} has counted.
 *
 * @param bytes those of the terms, each with its place
 * @param buildingSteps for analysers that were not at hand. They differ between replicas
 */
record Cost(long bytes, long steps, long buildingSteps) {
    /** Sorting and writing a byte of a term takes about as long as so many steps. */
    private static final int STEPS_PER_BYTE = 2;

    /** For each byte of a source. A catalogue with stemmers, prefixes and a few multi-fields stays well below it. */
    private static final int USUAL_WORK = 256;

    private static final int LIGHT_BYTES = 32;
    private static final int LIGHT_STEPS = 128;

    /** By how many steps it passes what is usual for a source of this size. Negative for most documents. */
    long excess(long sourceBytes) {
        return steps + buildingSteps + STEPS_PER_BYTE * bytes - USUAL_WORK * sourceBytes;
    }

    /** Whether a document that is all made of such changes would stay far below the limits. */
    boolean isLightFor(int patchBytes) {
        return bytes <= (long) LIGHT_BYTES * patchBytes && steps <= (long) LIGHT_STEPS * patchBytes;
    }

    /** About the most that the terms take while they are collected and sorted. */
    long heapBytes() {
        return bytes * 5 / 2;
    }
}
