package dev.shardlog.bucket;

import dev.shardlog.bucket.RuleVerdict.Harmful;
import dev.shardlog.bucket.RuleVerdict.Unclear;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Judges a lifecycle configuration, in Amazon's wording, its dialects, or Google's. A rule is harmless only if a condition is known
 * to spare every object of the cluster, or if each of its actions is known to leave them readable.
 *
 * @param root starts every key of the cluster
 * @param readsEveryClass whether the store serves a get from any storage class
 * @param archivesIdleObjects whether the class {@code INTELLIGENT_TIERING} may lead to cold storage
 */
record RuleReader(String root, boolean readsEveryClass, boolean archivesIdleObjects) {
    static final String TIERING = "INTELLIGENT_TIERING";

    private static final Set<String> READABLE = Set.of(
            "STANDARD",
            "STANDARD_IA",
            "ONEZONE_IA",
            "GLACIER_IR",
            "REDUCED_REDUNDANCY",
            "IA",
            "MAZ_STANDARD",
            "MAZ_STANDARD_IA",
            "NEARLINE",
            "COLDLINE");

    /** A get of such an object fails until someone has restored it. */
    private static final Set<String> COLD =
            Set.of("GLACIER", "DEEP_ARCHIVE", "ARCHIVE", "COLDARCHIVE", "DEEPCOLDARCHIVE");

    /** The parts of a rule that say which objects it is for. */
    private static final Set<String> SCOPE = Set.of("ID", "Status", "Prefix", "Tag", "Filter", "Condition");

    /** These touch only unfinished uploads, old versions and delete markers. Google reads every one of its classes. */
    private static final Set<String> HARMLESS_ACTIONS = Set.of(
            "AbortIncompleteMultipartUpload",
            "AbortMultipartUpload",
            "NoncurrentVersionExpiration",
            "NoncurrentVersionTransition",
            "DelMarkerExpiration",
            "SetStorageClass");

    /** Conditions that some object of a cluster meets, sooner or later, unless {@link #spares} says otherwise. */
    private static final Set<String> PLAIN_CONDITIONS = Set.of(
            "And",
            "Not",
            "Prefix",
            "Tag",
            "ObjectSizeGreaterThan",
            "ObjectSizeLessThan",
            "Age",
            "CreatedBefore",
            "IsLive",
            "MatchesPrefix");

    /** The worst that any rule does. */
    RuleVerdict judge(XmlElement configuration) {
        List<RuleVerdict> verdicts = configuration.children().stream()
                .flatMap(part -> part.name().equals("Rule")
                        ? judgeRule(part)
                        : part.children().isEmpty() ? Stream.empty() : Stream.of(unknown("its configuration", part)))
                .toList();
        return Stream.concat(verdicts.stream().filter(Harmful.class::isInstance), verdicts.stream())
                .findFirst()
                .orElse(RuleVerdict.HARMLESS);
    }

    private Stream<RuleVerdict> judgeRule(XmlElement rule) {
        List<XmlElement> filters = Stream.of("Filter", "Condition")
                .flatMap(name -> rule.all(name).stream())
                .flatMap(filter -> Stream.concat(Stream.of(filter), filter.all("And").stream()))
                .toList();
        if (rule.textOf("Status").equalsIgnoreCase("Disabled")
                || spares(rule)
                || filters.stream().anyMatch(this::spares)) {
            return Stream.empty();
        }
        String subject = rule.textOf("ID").isEmpty() ? "a rule" : "rule '" + rule.textOf("ID") + "'";
        List<String> otherConditions = filters.stream()
                .flatMap(filter -> filter.children().stream())
                .map(XmlElement::name)
                .filter(name -> !PLAIN_CONDITIONS.contains(name))
                .toList();
        return rule.children().stream()
                .filter(part -> !SCOPE.contains(part.name()))
                .flatMap(part -> part.name().equals("Action") ? part.children().stream() : Stream.of(part))
                .map(action -> judgeAction(subject, action))
                .filter(verdict -> !verdict.equals(RuleVerdict.HARMLESS))
                .map(verdict -> verdict instanceof Harmful harm && !otherConditions.isEmpty()
                        ? new Unclear(harm.words() + " if they meet " + String.join(" and ", otherConditions))
                        : verdict);
    }

    /** Whether the conditions in this element, all of which must hold, leave out every object of the cluster. */
    private boolean spares(XmlElement conditions) {
        List<String> prefixes = Stream.of("Prefix", "MatchesPrefix")
                .flatMap(name -> conditions.all(name).stream())
                .flatMap(each -> each.children().isEmpty() ? Stream.of(each) : each.children().stream())
                .map(XmlElement::text)
                .toList();
        return (!prefixes.isEmpty()
                        && prefixes.stream().noneMatch(prefix -> prefix.startsWith(root) || root.startsWith(prefix)))
                || conditions.children().stream().anyMatch(this::isNeverMet);
    }

    /** The cluster needs only the current version of each object, and gives none a tag or a custom time. */
    private boolean isNeverMet(XmlElement condition) {
        return switch (condition.name()) {
            case "Tag" -> !condition.textOf("Key").isEmpty();
            case "ObjectSizeGreaterThan" -> isAtLeast(condition.text(), S3Bucket.MAX_OBJECT_BYTES);
            case "Not" ->
                condition.children().size() == 1
                        && !condition.textOf("Prefix").isEmpty()
                        && root.startsWith(condition.textOf("Prefix"));
            case "IsLive" -> condition.text().equalsIgnoreCase("false");
            case "NumberOfNewerVersions" -> isAtLeast(condition.text(), 1);
            case "DaysSinceNoncurrentTime", "DaysSinceCustomTime" -> isAtLeast(condition.text(), 1);
            case "NoncurrentTimeBefore", "CustomTimeBefore" -> !condition.text().isEmpty();
            default -> false;
        };
    }

    private static boolean isAtLeast(String number, long least) {
        return number.matches("\\d{1,18}") && Long.parseLong(number) >= least;
    }

    private RuleVerdict judgeAction(String subject, XmlElement action) {
        return switch (action.name()) {
            case "Delete", "AllVersionsExpiration" -> new Harmful(subject + " expires them");
            case "Expiration" -> expiresObjects(action) ? new Harmful(subject + " expires them") : RuleVerdict.HARMLESS;
            case "Transition" ->
                action.children().isEmpty() ? RuleVerdict.HARMLESS : judgeClass(subject, action.textOf("StorageClass"));
            case String name when HARMLESS_ACTIONS.contains(name) -> RuleVerdict.HARMLESS;
            default -> unknown(subject, action);
        };
    }

    /** Some stores fill in the fields that a rule for delete markers does not use. */
    private static boolean expiresObjects(XmlElement expiration) {
        boolean isForMarkers = expiration.textOf("ExpiredObjectDeleteMarker").equalsIgnoreCase("true");
        return expiration.children().stream()
                .filter(field -> !field.name().equals("ExpiredObjectDeleteMarker"))
                .anyMatch(field -> !isForMarkers || !field.text().matches("|0|false"));
    }

    private RuleVerdict judgeClass(String subject, String storageClass) {
        String name = storageClass.toUpperCase(Locale.ROOT);
        String moves = subject + " moves them to " + storageClass;
        if (readsEveryClass || READABLE.contains(name) || (name.endsWith(TIERING) && !archivesIdleObjects)) {
            return RuleVerdict.HARMLESS;
        }
        return COLD.contains(name)
                ? new Harmful(moves + ", where they cannot be read")
                : new Unclear(moves + ", which may be cold storage");
    }

    private static RuleVerdict unknown(String subject, XmlElement part) {
        return new Unclear(subject + " has the unknown element " + part.name());
    }
}
