package dev.shardlog.documents.mapping;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.runtime.Failure;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * What an index has been given since a {@linkplain Declaration#ofCopy copy} of its mapping was made. The metadata does not say whether
 * a field was declared or made by a write, so all count but dynamic numbers, which nobody can declare.
 */
public record LaterFields(ClusterState state, Mapping original, Mapping copy) {
    /**
     * A command that gives them to the copy, whose writes must all be applied. It conflicts with any other change of either mapping.
     * Fails if the copy cannot become like the original.
     */
    public Command.Put carryOver() {
        IndexDefinition wanted = original.definition();
        IndexDefinition own = copy.definition();
        if (isLater("")
                && !(wanted.settings().equals(own.settings())
                        && wanted.options().equals(own.options()))) {
            throw missed("other settings or options");
        }
        Map<String, Field> later = new TreeMap<>(original.fields());
        later.entrySet()
                .removeIf(field -> field.getValue().dynamicNumber()
                        || !(isLater(field.getKey()) || isLater(field.getKey() + Mappings.RESTATED)));
        Map<String, Field> carried = new TreeMap<>(later);
        carried.values().removeIf(field -> !canBeAdded(field));

        Growth growth = new Growth(state);
        growth.declare(original, new Declaration(wanted, Map.of()));
        growth.declare(copy, new Declaration(own, carried));
        Growth.Index grown = growth.extend(copy);
        later.forEach((path, field) -> {
            Field now = grown.mapping().fields().get(path);
            // One of the last fields may be needed by an acknowledged write to any index.
            if (now == null
                    || !now.satisfies(field)
                    || !Objects.equals(now.analyzer(), field.analyzer())
                    || (!copy.fields().containsKey(path) && growth.after().isScarce())) {
                throw missed("the field [" + path + "]");
            }
        });
        growth.extend(original).writeHeader();
        grown.writeHeader();
        return growth.command();
    }

    private boolean isLater(String key) {
        return Mappings.existed(state, copy.index(), state.versionOf(Mappings.fieldPrefix(original.index()) + key));
    }

    /** Whether it needs nothing of the index as a whole that the copy lacks. */
    private boolean canBeAdded(Field field) {
        return (!field.multiplies() || copy.definition().copies())
                && (!field.isNested() || copy.definition().nests())
                && (!field.options().late() || copy.mayIgnoreMore());
    }

    private Failure missed(String what) {
        return Failure.invalid(
                "[" + original.name() + "] has been given " + what + " meanwhile, which [" + copy.name() + "] lacks");
    }
}
