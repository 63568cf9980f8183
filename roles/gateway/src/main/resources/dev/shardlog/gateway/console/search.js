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
/** Where the page that is shown starts, and the one after it. Undefined stands for the first. */
let shownFrom;
let nextFrom;

function figureOfAll({ nodes, confirmed }, name) {
  return nodes
    .filter(({ liveness }) => confirmed && liveness === "up")
    .map(({ figures }) => figures[name])
    .filter((value) => value !== undefined);
}

function describeTraffic(status) {
  if (!status.confirmed) {
    return "unknown";
  }
  const sum = (name) => figureOfAll(status, name).reduce((total, value) => total + value, 0);
  const p99 = Math.max(0, ...figureOfAll(status, "search_p99_micros"));
  const rate = sum("searches_per_s");
  if (rate === 0) {
    return p99 > 0 ? `None is answered · they have waited ${wait(p99)}` : "None lately";
  }
  return `${count(rate)} a second · p99 ${wait(p99)} · ${count(sum("failed_searches_per_s"))} a second fail`;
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
        p99: liveness === "up" ? Math.max(0, ...figureOfAll(status, `indexer_p99_micros:${replica.indexer}`)) : 0,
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

/** Listing them is work for the indexers, so it is done only when their number or the page changes, or the last try failed. */
async function drawRejected(total) {
  if (total === listedAt) {
    return;
  }
  listedAt = total;
  try {
    const from = shownFrom === undefined ? "" : `&from=${shownFrom}`;
    const { rejections, next } = await call("GET", `/_log/rejections?limit=${LISTED_REJECTIONS}${from}`);
    if (rejections.length === 0 && shownFrom !== undefined) {
      // Cleanup has taken this page.
      shownFrom = undefined;
      listedAt = -1;
      return drawRejected(total);
    }
    nextFrom = next;
    Object.assign(byId("rejected-next"), {
      hidden: next === shownFrom,
      textContent: next === undefined ? "First page" : "Next page",
    });
    show(
      byId("rejected"),
      rejections.map(({ index, id, reason }) =>
        html("tr", {}, ...[index, id, reason].map((text) => html("td", {}, text))),
      ),
    );
    byId("rejected-note").textContent =
      total > rejections.length ? `${rejections.length} of ${count(total)}, by shard and position` : "";
  } catch (error) {
    byId("rejected-note").textContent = `They cannot be listed: ${error.message}`;
    listedAt = error.status === 403 ? total : -1;
  }
}

export function onPageTurn(redraw) {
  byId("rejected-next").addEventListener("click", () => {
    shownFrom = nextFrom;
    listedAt = -1;
    redraw();
  });
}

export function drawSearch(status) {
  byId("search-now").textContent = describeTraffic(status);
  drawCopies(copiesOf(status));
  drawRejected(status.rejected_writes);
}
