// Uses the official JavaScript client as a retail team would. StockClientsTest runs it; see there for the protocol.
const assert = require("node:assert/strict");
const { Client } = require("@opensearch-project/opensearch");

const BATCH = 200;
const client = new Client({
  node: process.argv[2],
  auth: { username: "javascript", password: process.env.SHARDLOG_TOKEN },
  compression: "gzip",
  suggestCompression: true,
  requestTimeout: 90000,
});
let loading = true;
process.stdin.on("end", () => (loading = false)).resume();

async function main() {
  const index = "javascript";
  assert.ok((await client.ping()).body);
  await client.indices.create({ index, body: { mappings: { properties: { title: { type: "text" } } } } });

  let loaded = 0;
  while (loading) {
    const result = await client.helpers.bulk({
      datasource: Array.from({ length: BATCH }, (_, n) => ({ title: `steel kettle ${n}`, price: n })),
      onDocument: () => ({ index: { _index: index } }),
      onDrop: (dropped) => assert.fail(JSON.stringify(dropped.error)),
      refreshOnCompletion: true,
    });
    loaded += result.successful;
    const query = { match: { title: "kettle" } };
    const { body } = await client.search({ index, body: { query, track_total_hits: true, sort: [{ price: "desc" }] } });
    assert.equal(body.hits.total.value, loaded);
    assert.equal(body.hits.hits[0]._source.price, BATCH - 1);
    console.log("round");
  }

  const id = "a b";
  assert.equal((await client.create({ index, id, body: { stock: 1 } })).statusCode, 201);
  await assert.rejects(client.create({ index, id, body: { stock: 1 } }), (error) => error.statusCode === 409);
  assert.equal((await client.update({ index, id, body: { doc: { stock: 1 } } })).body.result, "noop");
  const { body } = await client.mget({ index, body: { ids: [id, "none"] } });
  assert.deepEqual(body.docs.map((doc) => doc.found), [true, false]);
  assert.equal((await client.exists({ index, id: "none" })).body, false);
  await client.indices.delete({ index });

  // Each of these deletions is refused once, as a possible late copy, and the client sends it again.
  for (let round = 0; round < 3; round++) {
    await client.indices.create({ index });
    assert.equal((await client.indices.delete({ index })).meta.attempts, 1);
  }
}

main().catch((error) => {
  console.error(error);
  process.exit(1);
});
