package dev.shardlog.documents.mapping;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.runtime.Failure;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * What an index has been given since a {@linkplain Declaration#ofCopy copy} of its mapping was made. The metadata does not say whether
 * a field was declared or made by a write, so all count. The copy's writes must all be applied before it is given any.
 */
public record LaterFields(ClusterState state, Mapping original, Mapping copy) {
    /**
     * The swap's command, which conflicts with any other change of either mapping. Fails if the copy cannot become like the original.
     * Dynamic numbers are left out, since nobody can declare one.
     */
    public Command.Put carryOver() {
        Growth growth = grow(field -> !field.dynamicNumber());
        growth.extend(original).writeHeader();
        growth.extend(copy).writeHeader();
        return growth.command();
    }

    /** Gives them to the copy before a repeated write makes them in its own way. Empty if there are none, or if the swap would fail as things are. */
    public Optional<Command.Put> aheadOfWrites() {
        try {
            Growth growth = grow(field -> true);
            return growth.isEmpty() ? Optional.empty() : Optional.of(growth.command());
        } catch (Failure refused) {
            if (refused.kind() != Failure.Kind.INVALID) {
                throw refused;
            }
            return Optional.empty();
        }
    }

    private Growth grow(Predicate<Field> counts) {
        IndexDefinition wanted = original.definition();
        IndexDefinition own = copy.definition();
        if (isLater("")
                && !(wanted.settings().equals(own.settings())
                        && wanted.options().equals(own.options()))) {
            throw missed("other settings or options");
        }
        Map<String, Field> later = new TreeMap<>(original.fields());
        later.entrySet()
                .removeIf(field -> !counts.test(field.getValue())
                        || !(isLater(field.getKey()) || isLater(field.getKey() + Mappings.RESTATED)));
        later.forEach((path, field) -> {
            Field there = copy.fields().get(path);
            if (!field.dynamicNumber() && !(there == null ? canBeAdded(path, field) : isAlike(there, field))) {
                throw missed("the field [" + path + "]");
            }
        });
        later.entrySet()
                .removeIf(field -> field.getValue().dynamicNumber()
                        && (copy.fields().containsKey(field.getKey())
                                || !canBeAdded(field.getKey(), field.getValue())));

        Growth growth = new Growth(state);
        growth.declare(original, new Declaration(wanted, Map.of()));
        growth.declare(copy, new Declaration(own, later));
        Mapping grown = growth.extend(copy).mapping();
        for (String path : later.keySet()) {
            // One of the last fields may be needed by an acknowledged write to any index.
            if (!copy.fields().containsKey(path)
                    && (!grown.fields().containsKey(path) || growth.after().isScarce())) {
                throw missed("the field [" + path + "]");
            }
        }
        return growth;
    }

    /** A column that is changed in place would lose what other fields copy to it. */
    private boolean isAlike(Field there, Field field) {
        return Declaration.repeats(copy, there, field) && (field.isLive() || !there.isLive());
    }

    private boolean isLater(String key) {
        return Mappings.existed(state, copy.index(), state.versionOf(Mappings.fieldPrefix(original.index()) + key));
    }

    /** Whether it needs nothing of the index as a whole that the copy lacks, and no document there has had values at its path ignored. */
    private boolean canBeAdded(String path, Field field) {
        return !copy.rulesAround(path).isClosed()
                && (!field.multiplies() || copy.definition().copies())
                && (!field.isNested() || copy.definition().nests())
                && (!field.options().late() || copy.mayIgnoreMore());
    }

    private Failure missed(String what) {
        return Failure.invalid(
                "[" + original.name() + "] has been given " + what + " meanwhile, which [" + copy.name() + "] lacks");
    }
}
