// What happened in one job: its story from all workers, and its timeline.

import {html, svg} from "./dom.js";
import {clock, duration, percent} from "./format.js";
import {collator, nothing} from "./parts.js";

export const TIMELINE_BINS = 160;

function storyLine(entry, startS) {
  return html("tr", {class: `level-${entry.level}`},
    html("td.number.muted", {title: clock(entry.time_s)}, `+${(entry.time_s - startS).toFixed(1)} s`),
    html("td", entry.worker), html("td.prose", entry.message));
}

export function storyTable({document: story, problem} = {}) {
  if (!story) return nothing(problem ?? "Loading…");
  const startS = story.entries[0]?.time_s;
  return [
    html("div.scroller", html("table", html("tbody", story.entries.map((entry) => storyLine(entry, startS))))),
    story.truncated && nothing("The workers’ earliest lines are left out."),
    story.silent_workers.length > 0 && html("p.nothing.silent", `Down or silent, so some lines may be missing: ${story.silent_workers.join(", ")}`),
  ];
}

// Each bin is a bar as high as the share of its time that was spent.
function bars(kind, shares) {
  const outline = shares.map((share, bin) => `V${(1 - share).toFixed(2)}H${bin + 1}`).join("");
  return svg("path", {class: kind, d: `M0,1${outline}V1Z`});
}

function lane({worker, compute, requests}) {
  const mean = compute.reduce((sum, share) => sum + share, 0) / compute.length;
  return [
    html("span.worker", worker),
    svg("svg", {class: "lane", viewBox: `0 0 ${compute.length} 1`, preserveAspectRatio: "none", role: "img",
      "aria-label": `${worker} was factoring for ${percent(mean)} of the time`}, bars("requests", requests), bars("compute", compute)),
    html("span.number.muted", percent(mean)),
  ];
}

export function timelinePlot({document: timeline, problem} = {}, otherwise) {
  if (!timeline) return nothing(problem ?? otherwise);
  const key = (kind, label) => html("span", {class: `key ${kind}`}, label);
  return [
    html("div.lanes", [...timeline.workers].sort((a, b) => collator.compare(a.worker, b.worker)).map(lane),
      html("span"), html("div.caption.muted", html("span", clock(timeline.start_s)), html("span", `+${duration(timeline.end_s - timeline.start_s)}`))),
    html("div.legend", key("compute", "factoring"), key("requests", "loading, solving and verifying, with their waits")),
  ];
}
