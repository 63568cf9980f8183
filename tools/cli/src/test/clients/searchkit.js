// A results page as InstantSearch asks Searchkit for it, under a growing catalog. StorefrontsTest runs it.
const assert = require("node:assert/strict");
const Searchkit = require("searchkit").default;
const { Client } = require("@opensearch-project/opensearch");

const index = "searchkit";
const auth = { username: "searchkit", password: process.env.SHARDLOG_TOKEN };
const client = new Client({ node: process.argv[2], auth, requestTimeout: 90000 });
const kit = new Searchkit({
  connection: { host: new URL(process.argv[2]).origin, auth },
  search_settings: {
    search_attributes: [{ field: "title", weight: 3 }],
    result_attributes: ["title", "price"],
    highlight_attributes: ["title"],
    facet_attributes: [
      { attribute: "brand", field: "brand", type: "string" },
      { attribute: "price", field: "price", type: "numeric" },
    ],
  },
});
let serving = true;
process.stdin.on("end", () => (serving = false)).resume();

const ask = async (params, more) => (await kit.handleInstantSearchRequests([{ indexName: index, params, ...more }])).results[0];

async function main() {
  const properties = { brand: { type: "keyword" }, price: { type: "double" }, title: { type: "text" } };
  await client.indices.create({ index, body: { mappings: { properties } } });
  for (let round = 1; serving; round++) {
    // Generated ids, so that a doubled write would show.
    const products = ["acme", "brite"].flatMap((brand) => ["steel kettle", "oak desk"].map((title) => ({ brand, title, price: round })));
    const written = await client.bulk({ index, refresh: true, body: products.flatMap((product) => [{ index: {} }, product]) });
    assert.equal(written.body.errors, false, JSON.stringify(written.body.items));

    const page = await ask({ query: "kettle", facets: ["brand", "price"], facetFilters: [["brand:acme"]] });
    assert.equal(page.nbHits, round);
    assert.equal(page.facets_stats.price.max, round);
    assert.match(page.hits[0]._highlightResult.title.value, />kettle</);
    assert.equal((await ask({ query: "ket", numericFilters: [`price>=${round}`] })).nbHits, 2);
    const brands = await ask({ facetName: "brand", facetQuery: "bri", query: "" }, { type: "facet" });
    assert.deepEqual(brands.facetHits.map((hit) => [hit.value, hit.count]), [["brite", 2 * round]]);
    console.log("round");
  }
}

main().catch((error) => {
  console.error(error);
  process.exit(1);
});
