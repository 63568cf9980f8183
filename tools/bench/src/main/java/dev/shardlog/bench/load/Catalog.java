package dev.shardlog.bench.load;

import java.util.random.RandomGenerator;

/** The products that a run writes and searches, numbered from 0. Any thread may call. */
public interface Catalog {
    /** There is a product for every number below this. */
    int size();

    String id(int product);

    /** A whole document, with a {@code price} and a {@code stock}. It has about {@code bytes} if it is made up. */
    byte[] document(int product, int bytes, RandomGenerator random);

    /** A new price for a product. */
    int cents(int product, RandomGenerator random);

    /** The {@code mappings} of the index, as JSON. */
    String mappings();

    /** A {@code query} clause for one category. */
    String inCategory(RandomGenerator random);

    /** Two words to look for in titles. */
    String words(RandomGenerator random);
}
