package dev.shardlog.bucket;

/** What a bucket's lifecycle rules mean for the cluster's objects. */
sealed interface RuleVerdict {
    RuleVerdict HARMLESS = new Harmless();

    record Harmless() implements RuleVerdict {}

    /** A rule takes objects away, or puts them where a get fails. */
    record Harmful(String words) implements RuleVerdict {}

    /** A rule may do that: it has a part whose meaning is not known. */
    record Unclear(String words) implements RuleVerdict {}

    /** The store has not shown its rules, and would not if it were asked again. */
    record Withheld(String why) implements RuleVerdict {}
}
