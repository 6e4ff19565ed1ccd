// The sites with a cell for each worker, and the table of workers.

import {html} from "./dom.js";
import {bytes, count, duration, percent} from "./format.js";
import {hindrances} from "./links.js";
import {TROUBLES, badge, card, collator, meter, nothing, table, workersLink} from "./parts.js";

const STATES = [...TROUBLES, "busy", "idle"];  // in the order of their interest
const MOST_NAMED = 2;
const MOST_LISTED = 100;

const byName = (a, b) => collator.compare(a.name, b.name);
const troubleFirst = (a, b) => STATES.indexOf(a.state) - STATES.indexOf(b.state) || byName(a, b);

function condition(worker) {
  if (worker.state === "busy") return `${percent(worker.busy)} busy`;
  if (worker.state !== "straggling") return worker.state;
  return worker.paused_s ? `stood still for ${duration(worker.paused_s)}` : `at ${percent(worker.pace)} of the usual pace`;
}

// Not a stop for the tab key: the table has the same, and a site may have hundreds.
function cell(worker) {
  return html("a", {class: `cell ${worker.state}`, href: workersLink(worker.name), tabindex: -1,
    title: `${worker.name}: ${condition(worker)}`, style: `--busy: ${worker.busy ?? 0}`});
}

function trouble(state, workers) {
  if (workers.length === 0) return null;
  const names = workers.slice(0, MOST_NAMED).map(({name}, i) => [i > 0 && ", ", html("a", {href: workersLink(name)}, name)]);
  const more = workers.length - names.length;
  return html("div", {class: `trouble ${state}`}, names,
    more > 0 && [" and ", html("a", {href: workersLink(state)}, `${count(more)} more`)],
    ` ${workers.length === 1 ? condition(workers[0]) : state}`);
}

function site({name, workers, voters}, cluster) {
  const live = workers.filter((worker) => worker.state !== "down").length;
  const lost = live === 0 && !voters.some((voter) => voter.live);
  const voter = (one) => html("span", {class: `voter ${one.live ? "is-good" : "is-bad"}`, title: `${one.name}: ${one.live ? "live" : "down"}`},
    one.live ? "●" : "✕");
  return html("div.site",
    html("div.caption",
      html("span", html("a", {href: workersLink(name)}, name), " ",
        lost ? badge("down", "down or cut off") : html("span.muted", `${count(live)} of ${count(workers.length)}`)),
      html("span.muted", "voters ", voters.map(voter))),
    html(workers.length > 40 ? "div.cells.small" : "div.cells", [...workers].sort(byName).map(cell)),
    hindrances(cluster, {name, workers}),
    !lost && TROUBLES.map((state) => trouble(state, workers.filter((worker) => worker.state === state).sort(byName))));
}

export function sitesCard(cluster) {
  return card(cluster.quorum ? "sites" : "sites.doubtful", "Sites", cluster.coordinator && `${cluster.coordinator} coordinates`,
    cluster.sites.map((one) => site(one, cluster)),
    html("div.legend", [...STATES].reverse().map((state) => html("span", html("span", {class: `cell ${state}`}), state))));
}

function workerRow(worker, cluster) {
  const share = (fraction) => html("td.share", fraction !== undefined && html("div", meter(fraction), percent(fraction)));
  return html("tr",
    html("td", worker.name, worker.name === cluster.coordinator && html("span.muted", " coordinator")), html("td", worker.site),
    html("td", badge(worker.state), worker.paused_s > 0 && html("span.muted", ` ${condition(worker)}`)),
    share(worker.busy), html("td.number", percent(worker.pace)), share(worker.disk_used),
    html("td.share.memory", worker.memory && html("div", {title: `of ${bytes(worker.memory.total_bytes)}`},
      meter(worker.memory.used_bytes / worker.memory.total_bytes), bytes(worker.memory.used_bytes))),
    html("td.number", worker.threads), html("td.muted", worker.address));
}

// A whole name finds only its bearer: worker1 is not also worker10.
function matching(workers, filter) {
  const words = (worker) => [worker.name, worker.site, worker.state];
  const exact = workers.filter((worker) => words(worker).includes(filter));
  return exact.length > 0 ? exact : workers.filter((worker) => words(worker).some((word) => word.includes(filter)));
}

export function workersCard(cluster, resources, filter, showsAll) {
  const memory = new Map(resources?.memory.map((reading) => [reading.worker, reading]));
  const all = cluster.sites.flatMap(({name, workers}) => workers.map((worker) => ({...worker, site: name, memory: memory.get(worker.name)})));
  const found = matching(all, filter.trim()).sort(troubleFirst);
  const listed = showsAll ? found : found.slice(0, MOST_LISTED);
  return card(cluster.quorum ? "list" : "list.doubtful", "Workers",
    html("input", {id: "filter", type: "search", placeholder: "Name, site or state", "aria-label": "Filter the workers"}),
    found.length === 0 ? nothing("No worker matches.") :
      table(["Worker", "Site", "State", "Busy", ">Pace", "Disk used", "Memory", ">Threads", "Address"], listed.map((worker) => workerRow(worker, cluster))),
    listed.length < found.length && html("button.more", {"data-action": "show-all"}, `Show all ${count(found.length)}`));
}
