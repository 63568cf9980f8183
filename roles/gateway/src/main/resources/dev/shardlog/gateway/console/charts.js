// The write rate and the p99 since the page was opened, with the history's switches marked.

import { byId, clock, count, key, show, svg, tint, wait } from "./dom.js";

const SHORTEST_SPAN_MS = 60_000;
const LONGEST_SPAN_MS = 600_000;
const MARGIN = { left: 44, top: 18, bottom: 20 };
const LABEL_WIDTH = 130;
/** Samples that are further apart are not joined, since nothing is known of the time between them. */
const LONGEST_GAP_MS = 3000;
const short = new Intl.NumberFormat("en-US", { notation: "compact" });
let samples = [];

/** A round number at or above `value`, whose half is round too. */
function ceiling(value) {
  const decade = 10 ** Math.floor(Math.log10(Math.max(value, 2)));
  return decade * [1, 2, 3, 4, 6, 8, 10].find((step) => step * decade >= value);
}

/** Draws the axes and the marks, and has `series` draw the data, given the place of a time and a value. */
function plot(chart, highest, history, series) {
  const { width, height } = chart.getBoundingClientRect();
  const end = Math.max(samples.at(-1).at, samples[0].at + SHORTEST_SPAN_MS);
  const top = ceiling(highest);
  const x = (at) => MARGIN.left + ((at - samples[0].at) / (end - samples[0].at)) * (width - MARGIN.left);
  const y = (value) => MARGIN.top + (1 - value / top) * (height - MARGIN.top - MARGIN.bottom);
  const axes = [0, top / 2, top].flatMap((value) => [
    svg("line", { class: "rule", x1: MARGIN.left, x2: width, y1: y(value), y2: y(value) }),
    svg("text", { x: MARGIN.left - 8, y: y(value) + 4, "text-anchor": "end" }, short.format(value)),
  ]);
  const times = [
    [samples[0].at, "start"],
    [(samples[0].at + end) / 2, "middle"],
    [end, "end"],
  ].map(([at, anchor]) => svg("text", { x: x(at), y: height - 3, "text-anchor": anchor }, clock(at)));
  const marks = [];
  let freeUpTo = Number.POSITIVE_INFINITY;
  for (const event of history.filter(({ order, at }) => order > 0 && at / 1000 >= samples[0].at).reverse()) {
    const at = x(event.at / 1000);
    marks.push(svg("line", { class: "mark", x1: at, x2: at, y1: 2, y2: y(0) }, svg("title", {}, event.what)));
    if (at < freeUpTo) {
      const label = event.what.replace(/^ordered .*? (to [^\s,]+).*|^(rolled back|\w+).*/, "$1$2");
      const flipped = at > width - LABEL_WIDTH / 2;
      marks.push(svg("text", { x: at + (flipped ? -5 : 5), y: 11, "text-anchor": flipped ? "end" : "start" }, label));
      freeUpTo = at - (flipped ? LABEL_WIDTH : LABEL_WIDTH / 2);
    }
  }
  chart.replaceChildren(...axes, ...times, ...series((at, value) => `${x(at)} ${y(value)}`), ...marks);
}

/** The stretches of samples that were measured one after another. */
function stretches() {
  const all = [];
  samples.forEach((sample, at) => {
    const before = samples[at - 1];
    if (!before || before.backends.length === 0 || sample.at - before.at > LONGEST_GAP_MS) {
      all.push([]);
    }
    if (sample.backends.length > 0) {
      all.at(-1).push(sample);
    }
  });
  return all;
}

export function drawCharts(status, history) {
  // The writers' figures come through the metadata store. Without them, its zeros are no measurement.
  const measured =
    status.confirmed &&
    status.nodes.every(
      ({ role, liveness, figures }) => role !== "writer" || liveness !== "up" || Object.keys(figures).length > 0,
    );
  const backends = measured ? status.switching.backends : [];
  // The history is dated by the cluster's time, which the browser's clock may be far from.
  const now = status.at / 1000;
  samples = [...samples.filter(({ at }) => at > now - LONGEST_SPAN_MS), { at: now, backends }];
  const writesOf = (sample, names) =>
    sample.backends.filter(({ name }) => names.includes(name)).reduce((sum, { writes }) => sum + writes, 0);
  const p99Of = (sample, backend) => (sample.backends.find(({ name }) => name === backend)?.p99_micros ?? 0) / 1000;
  const names = status.switching.backends.map(({ name }) => name);

  plot(byId("rate"), Math.max(...samples.map((sample) => writesOf(sample, names))), history, (place) =>
    stretches().flatMap((stretch) =>
      names.map((name, layer) => {
        const edge = (layers) => stretch.map((sample) => place(sample.at, writesOf(sample, names.slice(0, layers))));
        return svg("polygon", {
          class: `area ${tint(status, name)}`,
          points: [...edge(layer + 1), ...edge(layer).reverse()].join(" "),
        });
      }),
    ),
  );
  plot(
    byId("p99"),
    Math.max(...samples.flatMap((sample) => names.map((name) => p99Of(sample, name)))),
    history,
    (place) =>
      names.map((name) => {
        // A second with no writes has no p99, so the line has a gap there.
        const steps = stretches().flatMap((stretch) =>
          stretch.map((sample, at) =>
            p99Of(sample, name) === 0
              ? ""
              : `${at > 0 && p99Of(stretch[at - 1], name) > 0 ? "L" : "M"}${place(sample.at, p99Of(sample, name))}h0`,
          ),
        );
        return svg("path", { class: `trace ${tint(status, name)}`, d: steps.join("") });
      }),
  );

  const refused = backends.reduce((sum, backend) => sum + backend.refused, 0);
  byId("rate-now").textContent = measured
    ? count(writesOf(samples.at(-1), names)) + (refused > 0 ? ` · ${count(refused)} refused` : "")
    : "unknown";
  show(
    byId("p99-now"),
    backends
      .filter(({ p99_micros }) => p99_micros > 0)
      .map(({ name, p99_micros }) => key(tint(status, name), `${name} ${wait(p99_micros)}`)),
  );
}
