// The links between the sites, as a matrix.

import {html} from "./dom.js";
import {bytes} from "./format.js";
import {card, nothing} from "./parts.js";

function linkCell(link) {
  if (!link) return html("td");
  const title = `from ${link.from} to ${link.to}`;
  if (link.round_trip_s === null) return html("td.number.bad", {title}, "silent");
  const milliseconds = 1000 * link.round_trip_s;
  return html("td.number", {title}, html("div", `${milliseconds.toFixed(milliseconds < 9.95 ? 1 : 0)} ms`),
    html("div.muted", link.bytes_per_s === null ? "–" : `${bytes(link.bytes_per_s)}/s`));
}

export function linksCard(cluster, resources) {
  const sites = cluster.sites.map((site) => site.name);
  if (sites.length < 2) return null;
  const links = resources?.links ?? [];
  const row = (from) => html("tr", html("td", from), sites.map((to) => linkCell(links.find((link) => link.from === from && link.to === to))));
  return card("links", "Links", "round trip, and traffic now", links.length === 0 ? nothing("They have not been measured yet.") :
    html("div.scroller", html("table", html("thead", html("tr", html("th", "from ↓"), sites.map((site) => html("th.number", site)))),
      html("tbody", sites.map(row)))));
}
