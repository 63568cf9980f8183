package dev.shardlog.bench.demo;

import dev.shardlog.client.api.ApiJson;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import tools.jackson.databind.node.ObjectNode;

/** Makes up a home-goods catalog whose titles a person can read. */
final class Shop {
    private static final List<String> BRANDS =
            words("Alder Brisa Corven Dunmore Elko Fjell Greta Holm Isen Juniper Kestrel Lumo");
    private static final List<String> STYLES =
            words("Classic Compact Deluxe Everyday Folding Large Nordic Rustic Slim Vintage");
    private static final List<String> COLOURS =
            words("Amber Black Blue Cream Green Grey Ivory Navy Olive Rust Sand White");
    private static final List<String> MATERIALS =
            words("Bamboo Brass Ceramic Copper Glass Marble Rattan Steel Stone Walnut");
    private static final List<String> THINGS =
            words("Basket Bench Bowl Clock Frame Jug Kettle Lamp Lantern Mirror Planter"
                    + " Platter Shelf Stool Table Teapot Tray Vase");

    private Shop() {}

    /** JSON objects by id. */
    static Map<String, byte[]> products(int count, RandomGenerator random) {
        Map<String, byte[]> products = new LinkedHashMap<>();
        for (int number = 0; number < count; number++) {
            List<String> title = Stream.of(BRANDS, STYLES, COLOURS, MATERIALS, THINGS)
                    .map(choices -> choices.get(random.nextInt(choices.size())))
                    .toList();
            ObjectNode product = ApiJson.MAPPER.createObjectNode();
            product.put("title", String.join(" ", title))
                    .put("brand", title.getFirst())
                    .put("category", title.getLast());
            products.put("sku-" + number, ApiJson.encode(product));
        }
        return products;
    }

    private static List<String> words(String text) {
        return List.of(text.split(" ", -1));
    }
}
