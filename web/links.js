// The links between the sites, as a matrix, and what the cluster is working round.

import {html} from "./dom.js";
import {bytes, percent} from "./format.js";
import {advice, card, nothing} from "./parts.js";

const rate = (thing) => `${bytes(thing.bytes_per_s)}/s`;

function linkCell(link, verdict) {
  if (!link) return html("td");
  const seen = verdict?.bytes_per_s > 0 ? `it carries ${verdict.is_limit ? "at most" : "at least"} ${rate(verdict)}` : "";
  const title = `from ${link.from} to ${link.to}`;
  if (verdict && verdict.state !== "good" && link.round_trip_s !== null) {
    const detail = {slow: rate(verdict), lossy: percent(verdict.loss)}[verdict.state];
    return html("td.number.bad", {title}, html("div", verdict.state), html("div.muted", detail ?? "–"));
  }
  if (link.round_trip_s === null) return html("td.number.bad", {title}, "silent");
  const milliseconds = 1000 * link.round_trip_s;
  return html("td.number", {title}, html("div", `${milliseconds.toFixed(milliseconds < 9.95 ? 1 : 0)} ms`),
    html("div.muted", {title: seen || title}, link.bytes_per_s === null ? "–" : rate(link)));
}

export function linksCard(cluster, resources) {
  const sites = cluster.sites.map((site) => site.name);
  if (sites.length < 2) return null;
  const links = resources?.links ?? [];
  const cell = (from, to) => linkCell(...[links, cluster.links].map((all) => all?.find((link) => link.from === from && link.to === to)));
  const row = (from) => html("tr", html("td", from), sites.map((to) => cell(from, to)));
  const hasTrouble = links.some((link) => link.round_trip_s === null) || cluster.links?.some((link) => link.state !== "good");
  return card("links", "Links", hasTrouble ? advice("a-link-or-a-disk-is-bad") : "round trip, and traffic now", links.length === 0 ? nothing("They have not been measured yet.") :
    html("div.scroller", html("table", html("thead", html("tr", html("th", "from ↓"), sites.map((site) => html("th.number", site)))),
      html("tbody", sites.map(row)))));
}

export function hindrances(cluster, site) {
  const disks = (cluster.slow_disks ?? []).filter((disk) => site.workers.some((worker) => worker.name === disk.worker));
  return [cluster.flapping_sites?.includes(site.name) && html("div.trouble.is-warn", advice("a-link-or-a-disk-is-bad", "keeps losing its links")),
    disks.map((disk) => html("div.trouble.is-warn", advice("a-link-or-a-disk-is-bad", `${disk.worker} has a slow disk, at ${rate(disk)}`)))];
}
