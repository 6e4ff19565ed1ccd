// The plot of growth by step: a line for each attempt, on a logarithmic scale.

import {html, svg} from "./dom.js";
import {measure} from "./format.js";
import {nothing} from "./parts.js";

const WIDTH = 520, HEIGHT = 210;
const LEFT = 44, RIGHT = WIDTH - 12, TOP = 16, BOTTOM = HEIGHT - 24;

// Ticks at powers of two, or of ten if the values are far apart.
function verticalScale(values) {
  const [least, most] = [Math.min(1, ...values), Math.max(2, ...values)];
  const base = most / least > 300 ? 10 : 2;
  const log = (value) => Math.log(value) / Math.log(base);
  const low = Math.floor(log(least));
  const stride = Math.ceil((Math.floor(log(most)) + 1 - low) / 5);
  const intervals = Math.floor((log(most) - low) / stride) + 1;
  return {
    ticks: Array.from({length: intervals + 1}, (_, i) => base ** (low + i * stride)),
    // A value that overflowed is null, and goes to the top.
    y: (value) => (value === null ? TOP : BOTTOM - ((BOTTOM - TOP) * (log(value) - low)) / (intervals * stride)),
  };
}

function horizontalScale(steps) {
  const decade = 10 ** Math.floor(Math.log10(Math.max(1, steps / 7)));
  const stride = decade * [1, 2, 5, 10].find((factor) => steps / (factor * decade) <= 7);
  return {
    ticks: Array.from({length: Math.floor(steps / stride) + 1}, (_, i) => i * stride),
    x: (step) => LEFT + ((RIGHT - LEFT) * step) / steps,
  };
}

function line(points, key, kind, x, y) {
  const known = points.filter((point) => point[key] !== 0);
  if (known.length === 0) return null;
  const path = known.map((point) => `${x(point.step).toFixed(1)},${y(point[key]).toFixed(1)}`).join(" ");
  return svg("g", {class: kind},
    kind === "latest" && svg("polygon", {points: `${x(known[0].step)},${BOTTOM} ${path} ${x(known.at(-1).step)},${BOTTOM}`}),
    svg("polyline", {points: path}),
    known.map((point) => svg("circle", {cx: x(point.step), cy: y(point[key]), r: 3},
      svg("title", {}, `step ${point.step}: ${measure(point[key])}`))));
}

export function growthPlot(job) {
  const curves = job.attempts.map((attempt) => attempt.growth_by_step);
  const points = curves.flat();
  if (points.length === 0) return nothing("No step has been taken.");
  const {y, ticks: levels} = verticalScale(points.flatMap((point) => [point.max_u, point.max_multiplier]).filter(Boolean));
  const {x, ticks: steps} = horizontalScale(Math.max(job.steps, ...points.map((point) => point.step)));
  // A recovery does not say which attempt it was in.
  const recoveries = curves.length === 1 ? job.recoveries : [];
  const key = (kind, label) => html("span", {class: `key ${kind}`}, label);
  return [
    svg("svg", {class: "plot", viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": "Growth by step"},
      levels.map((level) => [svg("line", {class: "grid", x1: LEFT, x2: RIGHT, y1: y(level), y2: y(level)}),
        svg("text", {x: LEFT - 7, y: y(level) + 4, "text-anchor": "end"}, measure(level))]),
      steps.map((step) => svg("text", {x: x(step), y: HEIGHT - 7, "text-anchor": "middle"}, step === 0 ? "step 0" : step)),
      recoveries.map(({resumed_from_step: step, cause}) =>
        svg("line", {class: "recovery", x1: x(step), x2: x(step), y1: TOP, y2: BOTTOM}, svg("title", {}, cause))),
      curves.slice(0, -1).map((curve) => line(curve, "max_u", "earlier", x, y)),
      line(curves.at(-1), "max_u", "latest", x, y), line(curves.at(-1), "max_multiplier", "multiplier", x, y)),
    html("div.legend", key("latest", "largest of U so far"), key("multiplier", "largest multiplier"),
      curves.length > 1 && key("earlier", "earlier attempts"), recoveries.length > 0 && key("recovery", "recovery")),
  ];
}
