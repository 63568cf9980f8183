// Asks for the token, then redraws everything from the cluster's status once a second.

import { call, forgetToken, hasToken, keepToken } from "./api.js";
import { drawCharts } from "./charts.js";
import { byId, html, show } from "./dom.js";
import { drawChain, drawGrid, onChoice } from "./shards.js";
import { drawPlans, onAction } from "./switching.js";
import { drawTables } from "./tables.js";

const PERIOD_MS = 1000;
let history = [];
let timer = 0;
let round = 0;

function showHealth(colour, label, reasons) {
  Object.assign(byId("health"), { className: `pill ${colour}`, textContent: label, hidden: false });
  byId("reason").textContent = reasons.join(" · ");
  show(
    byId("reasons"),
    reasons.map((reason) => html("li", {}, reason)),
  );
}

function askForToken(why) {
  round++;
  clearTimeout(timer);
  forgetToken();
  for (const id of ["board", "health", "sign-out"]) {
    byId(id).hidden = true;
  }
  byId("reason").textContent = "";
  byId("sign-in").hidden = false;
  byId("sign-in-error").textContent = why;
  byId("token").focus();
}

function draw(status) {
  byId("board").hidden = false;
  byId("cluster").textContent = status.cluster;
  showHealth(status.health.status, status.health.status, status.health.reasons);
  drawGrid(status);
  drawPlans(status);
  drawCharts(status, history);
  drawTables(status, history);
}

/** A later round makes an earlier one's answers void, so an old picture never replaces a newer one. */
async function refresh() {
  const mine = ++round;
  clearTimeout(timer);
  byId("sign-in").hidden = true;
  byId("sign-out").hidden = false;
  // The history and the chain need the metadata store. Without it they keep their last picture, and the status says why.
  const [status, events] = await Promise.allSettled([call("GET", "/_cluster/status"), call("GET", "/_log/history")]);
  if (mine !== round) {
    return;
  }
  timer = setTimeout(refresh, PERIOD_MS);
  history = events.value?.history ?? history;
  byId("board").classList.toggle("stale", !status.value?.confirmed);
  if (status.value) {
    draw(status.value);
    await Promise.allSettled([drawChain(status.value)]);
  } else if ([401, 403].includes(status.reason.status)) {
    askForToken("The cluster does not accept this token.");
  } else {
    showHealth("red", "no answer", [
      `This node does not answer: ${status.reason.message}. Any writer or indexer serves this page.`,
    ]);
  }
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  keepToken(byId("token").value.trim());
  byId("token").value = "";
  refresh();
});
byId("sign-out").addEventListener("click", () => askForToken(""));
onChoice(refresh);
onAction(refresh);
if (hasToken()) {
  refresh();
} else {
  askForToken("");
}
