// Vendure, a whole shop, with its OpenSearch plugin's defaults. Each round changes a price, and a shopper sees it. StorefrontsTest runs it.
process.env.VENDURE_DISABLE_TELEMETRY = "true";
const assert = require("node:assert/strict");
const { setTimeout: sleep } = require("node:timers/promises");
const core = require("@vendure/core");
const { ElasticsearchPlugin, createOpenSearchAdapter } = require("@vendure-community/elasticsearch-plugin");

const url = new URL(process.argv[2]);
const clientOptions = { auth: { username: "vendure", password: process.env.SHARDLOG_TOKEN }, requestTimeout: 90000 };
let serving = true;
process.stdin.on("end", () => (serving = false)).resume();

// The plugin only logs what fails, and standard output is for rounds.
const quiet = () => {};
const logger = { error: (message) => fail(message), warn: quiet, info: quiet, verbose: quiet, debug: quiet };
console.log = quiet;

function fail(error) {
  console.error(error);
  process.exit(1);
}

// The shop indexes in background jobs. The test's own limit ends a wait that is in vain.
async function until(holds) {
  while (!(await holds())) {
    await sleep(50);
  }
}

async function kettles(app) {
  const query = `{ search(input: {term: "kettle", groupByProduct: true, sort: {price: ASC}}) {
    totalItems items { productName } facetValues { count } prices { range { min max } buckets { to count } } } }`;
  const request = { method: "POST", headers: { "Content-Type": "application/json", Connection: "close" }, body: JSON.stringify({ query }) };
  const answer = await (await fetch(`${await app.getUrl()}/shop-api`, request)).json();
  assert.equal(answer.errors, undefined);
  return answer.data.search;
}

async function main() {
  const adapter = () => createOpenSearchAdapter({ host: `${url.protocol}//${url.hostname}`, port: +url.port, clientOptions });
  const app = await core.bootstrap({
    apiOptions: { hostname: "127.0.0.1", port: 0 },
    authOptions: {},
    paymentOptions: { paymentMethodHandlers: [] },
    dbConnectionOptions: { type: "sqljs", synchronize: true },
    logger,
    plugins: [ElasticsearchPlugin.init({ adapter })],
  });
  await app.get(core.Populator).populateInitialData({
    defaultZone: "Home",
    countries: [{ code: "GB", name: "UK", zone: "Home" }],
    taxRates: [{ name: "Standard", percentage: 20 }],
    shippingMethods: [],
    paymentMethods: [],
    collections: [],
  });
  await app.get(core.JobQueueService).start();
  const jobs = app.get(core.ConfigService).jobQueueOptions.jobQueueStrategy;
  const ctx = await app.get(core.RequestContextService).create({ apiType: "admin" });
  const variants = [];
  for (const name of ["steel kettle", "copper kettle", "oak desk"]) {
    const product = await app.get(core.ProductService).create(ctx, { translations: [{ languageCode: "en", name, slug: name, description: name }] });
    const variant = { productId: product.id, sku: name, price: 1000, translations: [{ languageCode: "en", name }] };
    variants.push(...(await app.get(core.ProductVariantService).create(ctx, [variant])));
  }
  const reindexing = await app.get(core.SearchService).reindex(ctx);
  await until(async () => (await jobs.findOne(reindexing.id)).isSettled);
  assert.equal((await jobs.findOne(reindexing.id)).state, "COMPLETED");

  for (let price = 2000; serving; price++) {
    await app.get(core.ProductVariantService).update(ctx, [{ id: variants[0].id, price }]);
    // The plugin deletes a product's documents before it writes them again.
    await until(async () => {
      const page = await kettles(app);
      return page.prices.range.max === price && page.totalItems === 2 && page.items.map((item) => item.productName).join() === "copper kettle,steel kettle";
    });
    process.stdout.write("round\n");
  }
}

main().then(() => process.exit(0), fail);
