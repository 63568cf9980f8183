// The nodes, the consumers and the history.

import { byId, count, dayAndClock, html, show, size, wait } from "./dom.js";

function dot({ name, liveness, waiting_for }, confirmed) {
  if (!confirmed) {
    return html("span", { class: "unknown", role: "img", title: `${name} was last known to be ${liveness}` });
  }
  const waits = waiting_for === "" ? "" : `, and waits for ${waiting_for}`;
  return html("span", {
    class: liveness !== "up" ? "red" : waits ? "yellow" : "green",
    role: "img",
    title: `${name} is ${liveness}${waits}`,
  });
}

function describeLayout({ layout: { partitions }, confirmed }) {
  if (partitions.length === 0) {
    return "";
  }
  const copies = partitions.map(({ replicas }) => replicas.filter(({ state }) => state !== "joining").length);
  const [least, most] = [Math.min(...copies), Math.max(...copies)];
  const documents = partitions.reduce((sum, partition) => sum + partition.documents, 0);
  const known = !confirmed || partitions.some(({ unreported }) => unreported) ? "unknown" : count(documents);
  const replicas = least === most ? most : `${least} to ${most}`;
  return `Partitions: ${partitions.length}. Replicas of each: ${replicas}. Documents: ${known}.`;
}

function figure(value, spell, partial) {
  const least = value === 0 ? "unknown" : `≥ ${spell(value)}`;
  return html("td", { class: "number" }, partial ? least : spell(value));
}

/** An indexer's position as a consumer is that of its last snapshots, which says nothing of its searches. */
function indexerLag({ nodes, confirmed }, name) {
  const node = nodes.find((each) => each.name === name);
  const millis = confirmed && node?.liveness === "up" ? node.figures.lag_millis : undefined;
  return html("td", { class: "number" }, millis === undefined ? "unknown" : wait(1000 * millis));
}

export function drawTables(status) {
  byId("layout").textContent = describeLayout(status);
  show(
    byId("nodes"),
    [...Map.groupBy(status.nodes, ({ role }) => role)].flatMap(([role, nodes]) => [
      html("span", {}, role),
      html("span", { class: "dots" }, ...nodes.map((node) => dot(node, status.confirmed))),
      html(
        "span",
        { class: "quiet number" },
        `${status.confirmed ? nodes.filter(({ liveness }) => liveness === "up").length : "?"} of ${nodes.length} up`,
      ),
    ]),
  );
  show(
    byId("consumers"),
    status.consumers
      .toSorted((first, second) => second.held_bytes - first.held_bytes)
      .map((consumer) =>
        html(
          "tr",
          { title: consumer.indexer ? "Its lag is the age of its searches. Its last snapshots hold the log" : "" },
          html("td", {}, consumer.name),
          consumer.indexer
            ? indexerLag(status, consumer.name)
            : figure(consumer.lag, (lag) => `${count(lag)} writes`, consumer.lag_partial),
          figure(consumer.held_bytes, size, consumer.bytes_partial),
          figure(consumer.overdue_bytes, size, consumer.bytes_partial),
        ),
      ),
  );
}

export function drawHistory(history) {
  show(
    byId("history"),
    history
      .toReversed()
      .map(({ at, by, order, what }) =>
        html(
          "tr",
          {},
          html("td", { class: "quiet whole", title: new Date(at / 1000).toISOString() }, dayAndClock(at / 1000)),
          html("td", { class: "whole" }, by),
          html("td", {}, order > 0 ? `#${order} ${what}` : what),
        ),
      ),
  );
}
