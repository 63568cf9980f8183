// The searches of the whole cluster, each partition's copies, and the writes that were rejected.
import { call } from "./api.js";
import { byId, count, html, show, wait } from "./dom.js";

const STALE_MILLIS = 2000;
/** An indexer is slow from this p99 on, if that is also several times the usual one. */
const SLOW_MICROS = 50_000;
const SLOW_TIMES = 3;
const LISTED_REJECTIONS = 100;

/** The count of rejected writes for which the list was last asked. */
let listedAt = 0;

function figureOfAll({ nodes, confirmed }, name) {
  return confirmed ? nodes.map(({ figures }) => figures[name]).filter((value) => value !== undefined) : [];
}

function describeTraffic(status) {
  const sum = (name) => count(figureOfAll(status, name).reduce((total, value) => total + value, 0));
  const p99 = Math.max(0, ...figureOfAll(status, "search_p99_micros"));
  return status.confirmed
    ? `${sum("searches_per_s")} a second · p99 ${wait(p99)} · ${sum("failed_searches_per_s")} a second fail`
    : "unknown";
}

function copiesOf(status) {
  return [...status.layout.partitions, ...status.layout.next].flatMap(({ id, replicas }) =>
    replicas.map((replica) => {
      const node = status.nodes.find(({ name }) => name === replica.indexer);
      const liveness = status.confirmed ? (node?.liveness ?? "absent") : "unknown";
      return {
        ...replica,
        partition: id,
        trouble: liveness !== "up" ? liveness : replica.caught_up ? "" : node.waiting_for || "catching up",
        lag: liveness === "up" ? node.figures.lag_millis : undefined,
        p99: Math.max(0, ...figureOfAll(status, `indexer_p99_micros:${replica.indexer}`)),
      };
    }),
  );
}

function drawCopies(copies) {
  const timed = copies.map(({ p99 }) => p99).filter((p99) => p99 > 0);
  const usual = timed.length > 1 ? timed.toSorted((one, other) => one - other)[(timed.length - 1) >> 1] : 0;
  const remarks = ({ trouble, lag, p99 }) =>
    [trouble, lag > STALE_MILLIS && "stale", p99 > Math.max(SLOW_MICROS, SLOW_TIMES * usual) && "slow"].filter(Boolean);
  show(
    byId("copies"),
    copies
      .toSorted((one, other) => Math.sign(remarks(other).length) - Math.sign(remarks(one).length))
      .map((copy) =>
        html(
          "tr",
          { class: remarks(copy).length > 0 ? "bad" : "" },
          html("td", {}, String(copy.partition)),
          html("td", { class: "whole", title: `In ${copy.zone}` }, copy.indexer),
          html("td", {}, remarks(copy).join(", ") || copy.state),
          html("td", { class: "number" }, copy.lag === undefined ? "unknown" : wait(1000 * copy.lag)),
          html("td", { class: "number" }, copy.p99 === 0 ? "–" : wait(copy.p99)),
        ),
      ),
  );
}

/** Listing them is work for the indexers, so it is done only when their number changes, or the last try failed. */
async function drawRejected(total) {
  if (total === listedAt) {
    return;
  }
  listedAt = total;
  try {
    const { rejections } = await call("GET", `/_log/rejections?limit=${LISTED_REJECTIONS}`);
    show(
      byId("rejected"),
      rejections.map(({ index, id, reason }) =>
        html("tr", {}, ...[index, id, reason].map((text) => html("td", {}, text))),
      ),
    );
    byId("rejected-note").textContent =
      total > rejections.length ? `The first ${rejections.length} of ${count(total)}` : "";
  } catch (error) {
    byId("rejected-note").textContent = `They cannot be listed: ${error.message}`;
    listedAt = error.status === 403 ? total : -1;
  }
}

export function drawSearch(status) {
  byId("search-now").textContent = describeTraffic(status);
  drawCopies(copiesOf(status));
  drawRejected(status.rejected_writes);
}
