package dev.shardlog.index.store;

import org.apache.lucene.index.Term;

/**
 * How documents lie in Lucene. A segment holds every user index of its shards, so a user's field is named
 * {@code INDEX/PATH}, which also keeps types and statistics apart. A number has points only if it has no doc values.
 */
public final class Schema {
    public static final String KEY = "_key";
    public static final String INDEX = "_index";

    /** A column of the hashes that order tied hits. */
    public static final String TIE = "_tie";

    /** The index of a document that is <b>set aside</b>: it has none of its own fields, since the heap had no room for them. */
    public static final String SET_ASIDE = "_set_aside";

    static final String SHARD = "_shard";

    private Schema() {}

    /** Names a document or a field within a partition. No index name holds a slash. */
    public static String scoped(String index, String name) {
        return index + '/' + name;
    }

    /** A column of how many more words a text has than its norm says, which rounds down past 40. No path has a blank part. */
    public static String wordsPastNormOf(String field) {
        return field + "..";
    }

    /** A column of how many children at a nested path lie within each object at an outer one, which is empty for the documents. */
    public static String descendantsOf(String field, String outer) {
        return field + ".." + outer.length();
    }

    public static String indexOf(String scoped) {
        return scoped.substring(0, scoped.indexOf('/'));
    }

    static Term shardTerm(int shard) {
        return new Term(SHARD, Integer.toString(shard));
    }
}
