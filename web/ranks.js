// The ranks of the tiles of L and U, as a map on a logarithmic scale.

import {html, svg} from "./dom.js";
import {nothing} from "./parts.js";

export function rankMap({ranks, panel_width: tile}) {
  if (!ranks.flat().some((rank) => rank !== null)) return nothing("No panel is finished.");
  const fullness = (rank) => Math.min(1, Math.log(1 + rank) / Math.log(1 + tile)).toFixed(2);
  const cell = (rank, row, column) => rank !== null &&
    svg("rect", {x: column, y: row, width: 1, height: 1, style: `--fullness: ${fullness(rank)}`},
      svg("title", {}, `${row === column ? "on the diagonal" : row > column ? "L" : "U"}: rank ${rank}`));
  const levels = [...new Set([0, 1 / 3, 2 / 3, 1].map((share) => Math.round((1 + tile) ** share) - 1))];
  return html("div",
    svg("svg", {class: "map", viewBox: `0 0 ${ranks.length} ${ranks.length}`, role: "img", "aria-label": "The ranks of the factors’ tiles"},
      ranks.map((cells, row) => cells.map((rank, column) => cell(rank, row, column)))),
    html("div.legend", levels.map((rank) =>
      html("span", html("i", {style: `--fullness: ${fullness(rank)}`}), rank === tile ? "dense" : `${rank === 0 ? "rank " : ""}${rank}`))));
}
