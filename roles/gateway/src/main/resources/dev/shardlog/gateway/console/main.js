// Asks for the token, then redraws everything from the cluster's status once a second.

import { call, hasToken, keepToken, signOut, whySignedOut } from "./api.js";
import { drawCharts } from "./charts.js";
import { byId, count, html, show } from "./dom.js";
import { drawSearch, onPageTurn } from "./search.js";
import { clearChain, drawChain, drawGrid, onChoice } from "./shards.js";
import { drawPlans, onAction } from "./switching.js";
import { drawHistory, drawTables } from "./tables.js";

const PERIOD_MS = 1000;
/** A node that cannot reach the metadata store answers after 2 s. */
const SILENT_AFTER_MS = 2500;
let history = [];
let latest = null;
let asking = false;
let askAgain = false;
let timer = 0;

function showHealth(colour, label, reasons) {
  Object.assign(byId("health"), { className: `pill ${colour}`, textContent: label, hidden: false });
  byId("reason").textContent = reasons.join(" · ");
  show(
    byId("reasons"),
    reasons.map((reason) => html("li", {}, reason)),
  );
}

function askForToken(why) {
  byId("sign-in").hidden = false;
  byId("sign-in-error").textContent = why;
  byId("token").focus();
}

function showSilence(why) {
  byId("board").classList.add("stale");
  byId("mirror").textContent = "";
  if (latest !== null) {
    latest = { ...latest, confirmed: false };
    drawCharts(latest, history);
    drawSearch(latest);
    drawTables(latest);
    clearChain("unknown");
  }
  showHealth("red", "no answer", [`This node does not answer${why}. Any writer or indexer serves this page.`]);
}

function describeRejections({ layout, rejected_writes }) {
  if (layout.partitions.some(({ unreported }) => unreported)) {
    return "It is not known whether acknowledged writes were rejected";
  }
  return rejected_writes > 0 ? `${count(rejected_writes)} acknowledged writes were rejected` : "";
}

function describeMirror({ mirror }) {
  if (!mirror) {
    return "";
  }
  const lag = mirror.lag_millis ?? null;
  return `mirror ${mirror.bucket}: ${lag === null ? "no known lag" : `${Math.ceil(lag / 1000)} s behind`}`;
}

function draw(status) {
  byId("board").hidden = false;
  byId("cluster").textContent = status.cluster;
  showHealth(status.health.status, status.health.status, status.health.reasons);
  byId("board").classList.toggle("stale", !status.confirmed);
  byId("mirror").textContent = describeMirror(status);
  byId("rejections").textContent = describeRejections(status);
  drawGrid(status);
  drawPlans(status);
  drawCharts(status, history);
  drawSearch(status);
  drawTables(status);
}

/** One question is open at a time, so nothing that the user does can put off the verdict that the node is silent. */
async function refresh() {
  askAgain = asking;
  if (asking) {
    return;
  }
  asking = true;
  clearTimeout(timer);
  const silence = setTimeout(showSilence, SILENT_AFTER_MS, "");
  // The history needs the metadata store. Without it, it keeps its last picture, and the status says why.
  const events = Promise.allSettled([call("GET", "/_log/history")]);
  const [status] = await Promise.allSettled([call("GET", "/_cluster/status")]);
  clearTimeout(silence);
  if (status.value) {
    latest = status.value;
    draw(latest);
    drawChain(latest);
  } else if (status.reason.status === 401) {
    signOut("The cluster does not accept this token.");
    return;
  } else if (status.reason.status === 403) {
    signOut(`This token is valid, but not for the console: ${status.reason.message}.`);
    return;
  } else {
    showSilence(`: ${status.reason.message}`);
  }
  events.then(([answer]) => {
    history = answer.value?.history ?? history;
    drawHistory(history);
  });
  asking = false;
  timer = setTimeout(refresh, askAgain ? 0 : PERIOD_MS);
}

function begin() {
  byId("sign-in").hidden = true;
  byId("sign-out").hidden = false;
  refresh();
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const token = byId("token").value.trim();
  byId("token").value = "";
  if (/^[!-~]+$/.test(token)) {
    keepToken(token);
    begin();
  } else {
    askForToken("That is no token: it has a space, a curly quote or another character that is not ASCII.");
  }
});
byId("sign-out").addEventListener("click", () => signOut(""));
onChoice(() => drawChain(latest));
onAction(refresh);
onPageTurn(() => drawSearch(latest));
if (hasToken()) {
  begin();
} else {
  askForToken(whySignedOut());
}
