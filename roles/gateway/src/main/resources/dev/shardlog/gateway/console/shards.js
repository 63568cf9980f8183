// The grid of shards, and the chain of the one that is chosen.

import { call } from "./api.js";
import { byId, count, html, key, show, size, tint } from "./dom.js";

const SEGMENTS_SHOWN = 6;
const grid = byId("grid");
let chosen = 0;
let segmentsShown = SEGMENTS_SHOWN;

/** Expands a list such as "0-7,12". */
function expand(list) {
  return (list.match(/[^,]+/g) ?? []).flatMap((range) => {
    const [first, last = first] = range.split("-").map(Number);
    return Array.from({ length: last - first + 1 }, (_, offset) => first + offset);
  });
}

function layOut(shards) {
  grid.style.setProperty("--columns", shards <= 64 ? 16 : shards <= 384 ? 32 : shards <= 1536 ? 64 : 128);
  grid.style.setProperty("--gap", shards <= 384 ? "4px" : "1px");
  grid.replaceChildren(
    ...Array.from({ length: shards }, (_, shard) => html("button", { type: "button", value: shard, tabindex: -1 })),
  );
  choose(0);
}

function choose(shard) {
  for (const [cell, pressed] of [
    [grid.children[chosen], false],
    [grid.children[shard], true],
  ]) {
    cell?.setAttribute("aria-pressed", pressed);
    cell?.setAttribute("tabindex", pressed ? 0 : -1);
  }
  chosen = shard;
  segmentsShown = SEGMENTS_SHOWN;
}

/** Calls `changed` when the user picks another shard, by a click or with the arrow keys, or asks for more of its chain. */
export function onChoice(changed) {
  const pick = (shard) => {
    choose(shard);
    grid.children[shard].focus();
    clearChain("");
    changed();
  };
  byId("earlier").addEventListener("click", () => {
    segmentsShown *= 4;
    changed();
  });
  grid.addEventListener("click", ({ target }) => target !== grid && pick(Number(target.value)));
  grid.addEventListener("keydown", (event) => {
    const row = Number(grid.style.getPropertyValue("--columns"));
    const next = chosen + { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -row, ArrowDown: row }[event.key];
    if (grid.children[next]) {
      event.preventDefault();
      pick(next);
    }
  });
}

export function drawGrid(status) {
  if (grid.children.length !== status.shards) {
    layOut(status.shards);
  }
  const groups = [
    ...status.switching.backends.map(({ name, shards }) => [tint(status, name), `on ${name}`, expand(shards)]),
    ["held", "in later waves", status.switching.held],
    ["moving", "moving", status.moving],
    ["fallen", "fallen back", status.switching.fallen_back],
    ["unwritable", "unwritable", status.unwritable],
  ];
  const cells = Array.from(grid.children, (_, shard) => ({ styles: ["cell"], words: [`Shard ${shard}`] }));
  for (const [style, word, shards] of groups) {
    for (const shard of shards) {
      cells[shard].styles.push(style);
      cells[shard].words.push(word);
    }
  }
  cells.forEach(({ styles, words }, shard) => {
    const cell = grid.children[shard];
    if (cell.title !== words.join(", ") || cell.className !== styles.join(" ")) {
      cell.className = styles.join(" ");
      cell.title = words.join(", ");
    }
  });
  const shown = groups.filter(([style, , shards]) => shards.length > 0 || style.startsWith("tint"));
  show(
    byId("legend"),
    shown.map(([style, word, shards]) => key(style, `${count(shards.length)} ${word}`)),
  );
}

export function clearChain(why) {
  byId("chain-title").textContent = `Chain of shard ${chosen}`;
  byId("chain-facts").textContent = why;
  byId("earlier").hidden = true;
  show(byId("chain"), []);
}

/** A takeover ends a segment without learning its size. */
function extent({ start, end, bytes }) {
  return end === null ? "open" : bytes === 0 && end > start ? "size unknown" : size(bytes);
}

export async function drawChain(status) {
  const asked = chosen;
  const [answer] = await Promise.allSettled([
    call("GET", `/_log/shards?shards=${asked}&segments=${segmentsShown + 1}`),
  ]);
  if (asked !== chosen) {
    return;
  }
  if (!answer.value) {
    clearChain(`unknown: ${answer.reason.message}`);
    return;
  }
  const [shard] = answer.value.shards;
  byId("chain-title").textContent = `Chain of shard ${shard.shard}`;
  const tail = shard.tail === null ? "unknown" : count(shard.tail);
  byId("chain-facts").textContent = `${shard.writer ?? "no writer"} · head ${count(shard.head)} · tail ${tail}`;
  byId("earlier").hidden = shard.segments.length <= segmentsShown;
  show(
    byId("chain"),
    shard.segments
      .slice(-segmentsShown)
      .map((segment) =>
        html(
          "li",
          { class: tint(status, segment.backend), title: `Segment ${segment.id}` },
          html("div", {}, `${segment.backend} · ${extent(segment)}`),
          html(
            "div",
            { class: "quiet" },
            `${count(segment.start)} – ${segment.end === null ? "" : count(segment.end)}`,
          ),
        ),
      ),
  );
}
