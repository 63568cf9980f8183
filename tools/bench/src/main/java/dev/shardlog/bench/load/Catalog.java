package dev.shardlog.bench.load;

import dev.shardlog.bench.scenario.Scenario;
import dev.shardlog.bench.scenario.SearchKind;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The products that a run writes and searches, numbered from 0. Any thread may call. */
public interface Catalog {
    /** A new catalog of the kind that a scenario asks for. It serves one run. */
    static Catalog of(Scenario scenario) {
        Scenario.Products spec = scenario.catalog();
        Scenario.Queries queries = scenario.queries();
        boolean tagged = queries != null && queries.mix().shop() > 0;
        return spec == null
                ? new MadeUpCatalog(scenario.seed())
                : new RetailCatalog(
                        scenario.seed(), scenario.keys().count(), spec.sameTextFraction(), tagged, spec.variants());
    }

    /** There is a product for every number below this. */
    int size();

    String id(int product);

    /** The {@code mappings} of the index, as JSON. */
    String mappings();

    /** A whole document, with a {@code price} and a {@code stock}. Only one that is made up heeds the size. */
    byte[] document(int product, Scenario.Size size, RandomGenerator random);

    /** The document of a {@code set}, with a new price. */
    byte[] priceChange(int product, int bytes, RandomGenerator random);

    /** What an {@code add} adds to the stock. */
    int stockChange(int product, RandomGenerator random);

    /** The key of one of a product's nested {@code variants}, as JSON. Null if products have none. */
    default @Nullable String variantOf(int product, RandomGenerator random) {
        return null;
    }

    /** Whether its words and searches are plain enough for the tool to judge their answers. */
    default boolean isGenerated() {
        return true;
    }

    /** The body of a search. */
    String search(SearchKind kind, RandomGenerator random);
}
