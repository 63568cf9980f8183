// The plans and the form that orders one. An order starts only as it was checked, and only if no other came in between.

import { call } from "./api.js";
import { byId, count, html, show, size, tint, wait } from "./dom.js";

let checked = null;
/** The latest order that the lines under the form took into account; null if they are about no order. */
let reportedAt = null;

function report(lines, order = null) {
  reportedAt = order;
  show(
    byId("outcome"),
    lines.map(([style, text]) => html("li", { class: style }, text)),
  );
}

function approve(order) {
  checked = order;
  byId("start").disabled = order === null;
}

function readOrder() {
  const number = (id, unit = 1) => (byId(id).value === "" ? null : byId(id).valueAsNumber * unit);
  const pace = {
    canary: number("canary"),
    wave: number("wave"),
    hold: byId("hold").checked || null,
    soak_millis: number("soak", 1000),
    max_p99_millis: number("max-p99"),
    max_refused_percent: number("max-refused"),
  };
  return {
    to: byId("to").value,
    shards: byId("list").value.trim() || null,
    pace: Object.values(pace).some((value) => value !== null) ? pace : null,
  };
}

async function check() {
  const order = readOrder();
  approve(null);
  report([["quiet", "Every writer is trying the target…"]]);
  const { order_version } = await call("GET", "/_log/switch");
  const { plan, preflight } = await call("POST", "/_log/switch?dry_run", order);
  if (plan.order <= order_version) {
    report([["", `Order ${plan.order} is this switch, and is under way.`]], order_version);
    return;
  }
  const passed = preflight.writers.filter(({ outcome }) => outcome === "passed");
  const slowest = Math.max(0, ...passed.map(({ append_micros }) => append_micros));
  const room = preflight.free_bytes === null ? "" : ` There is room for ${size(preflight.free_bytes)}.`;
  const lines = [
    [
      "",
      `${count(plan.shards - plan.arrived)} shards would move to ${plan.to}, ${plan.waves.length > 1 ? `in ${plan.waves.length} waves` : "at once"}.`,
    ],
    preflight.obstacle === null
      ? ["", `${passed.length} of ${preflight.writers.length} writers passed, the slowest in ${wait(slowest)}.${room}`]
      : ["bad", preflight.obstacle],
    ...preflight.warnings.map((warning) => ["warn", warning]),
  ];
  report(lines, plan.order - 1);
  if (preflight.obstacle === null && JSON.stringify(order) === JSON.stringify(readOrder())) {
    approve({ ...order, if_version: plan.order - 1 });
  }
}

/** Without a refusal, nobody can say that a change was not made. */
async function change(path, body) {
  try {
    const { version } = await call("GET", "/_cluster/version");
    return await call("POST", path, body, { "Shardlog-As-Of": version });
  } catch (error) {
    if (error.status < 500 || ["unavailable_exception", "overtaken_exception"].includes(error.type)) {
      throw error;
    }
    throw new Error(`The outcome is unknown, and it may still take effect. Watch the plans above (${error.message}).`);
  }
}

async function start() {
  const order = checked;
  approve(null);
  report([["quiet", "Sent. The outcome is unknown until the node answers…"]]);
  const { warnings = [], order_version } = await change("/_log/switch", order);
  const lines = warnings.map((warning) => ["warn", warning]);
  report(lines, order_version);
}

async function steer({ action, order, step }) {
  if (action !== "rollback" || confirm(`Return the shards of order ${order} to where it found them?`)) {
    await change(`/_log/switch/_${action}`, {
      order: Number(order),
      if_step: action === "resume" ? Number(step) : null,
    });
    report([]);
  }
}

/** Calls `changed` after each action, so that its effect shows at once. */
export function onAction(changed) {
  const attempt = (action) => action.catch((error) => report([["bad", error.message]])).then(changed);
  byId("order").addEventListener("input", () => {
    approve(null);
    report([]);
  });
  byId("order").addEventListener("submit", (event) => {
    event.preventDefault();
    attempt(check());
  });
  byId("start").addEventListener("click", () => attempt(start()));
  byId("plans").addEventListener(
    "click",
    ({ target }) => target.dataset.action && attempt(steer({ ...target.dataset })),
  );
}

function describe({ state, shards, arrived, waves, released, pace }) {
  if (shards === 0) {
    return "It moves no shard";
  }
  const active = state === "running" || state === "paused";
  return [
    `${count(arrived)} of ${count(shards)} shards${state === "rolled_back" ? " are where the order found them" : ""}`,
    active && waves.length > 1 && `wave ${released} of ${waves.length}`,
    active && pace.max_p99_millis > 0 && `p99 ≤ ${count(pace.max_p99_millis)} ms`,
    active && pace.max_refused_percent !== null && `refused ≤ ${pace.max_refused_percent}%`,
  ]
    .filter(Boolean)
    .join(" · ");
}

function planCard(status, plan) {
  // Each button keeps its place and its meaning, so the second half of a double click cannot undo the first.
  const button = (action, label, ...states) =>
    html(
      "button",
      states.includes(plan.state) && plan.shards > 0
        ? { type: "button", "data-action": action, "data-order": plan.order, "data-step": plan.step }
        : { type: "button", "aria-disabled": true, "data-order": plan.order },
      label,
    );
  const buttons = [
    button("pause", "Pause", "running"),
    button("resume", "Resume", "paused"),
    button("rollback", "Roll back", "running", "paused", "done"),
  ];
  const filled = html("div", { class: plan.state === "rolled_back" ? "yellow" : tint(status, plan.to) });
  filled.style.width = `${(100 * plan.arrived) / Math.max(1, plan.shards)}%`;
  const [style, label] =
    plan.state === "done" && plan.arrived < plan.shards
      ? ["yellow", "fallen back"]
      : [plan.state, plan.state.replace("_", " ")];
  return html(
    "div",
    { class: "plan" },
    html(
      "div",
      { class: "heading" },
      html("h3", {}, `Order ${plan.order} to ${plan.to}`),
      html("span", { class: `pill ${style}` }, label),
    ),
    html("div", { class: "bar" }, filled),
    html("p", { class: "quiet" }, describe(plan)),
    html(
      "p",
      { class: "quiet" },
      Object.entries(plan.from)
        .map(([origin, list]) => `Shards ${list} from ${origin}`)
        .join(" · "),
    ),
    html("div", { class: "buttons" }, ...buttons),
    ...(plan.reason === ""
      ? []
      : [html("p", { class: "warn" }, `${plan.reason[0].toUpperCase()}${plan.reason.slice(1)}.`)]),
  );
}

export function drawPlans(status) {
  if (reportedAt !== null && status.order_version > reportedAt) {
    report(checked === null ? [] : [["warn", "Another order has come since the check."]]);
  }
  show(
    byId("plans"),
    status.switching.plans.map((plan) => planCard(status, plan)),
  );
  show(
    byId("to"),
    status.switching.backends.map(({ name }) => html("option", { value: name }, name)),
  );
}
