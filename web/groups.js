// Finding jobs, and how far each group has got.

import {html} from "./dom.js";
import {count, duration, percent} from "./format.js";
import {badge, card, groupLink, meter, table} from "./parts.js";

export function searchBox(search) {
  return html("div.search",
    html("input", {id: "search", type: "search", maxlength: 200, "aria-label": "Find jobs",
      placeholder: "Find jobs by id, label, group or state"}),
    search && html("a", {href: "#/"}, "Show all"));
}

function groupRow(group, search) {
  const {name, jobs, solved, failed, running, fraction, estimated_finish_s: finishS} = group;
  const ended = solved + failed === jobs;
  return html("tr", {class: search === `group:${name}` && "selected"},
    html("td.name", html("a", {href: groupLink(name), title: name}, name)),
    html("td.track", meter(fraction, !ended ? "" : failed > 0 ? "is-warn" : "is-good")),
    html("td.number", percent(fraction)), html("td.number", `${count(solved)} of ${count(jobs)}`),
    html("td", running > 0 && badge("running", `${count(running)} running`), " ",
      failed > 0 && badge("failed", `${count(failed)} without a result`)),
    html("td.number.muted", ended ? "ended" : finishS == null ? "–" : `in ${duration(Math.ceil(finishS))}`));
}

export function groupsCard(jobs, search) {
  if (!jobs?.groups?.length) return null;
  return card("groups", "Groups", "", table(["Group", "", ">Done", ">Solved", "", ">Finishes"],
    jobs.groups.map((group) => groupRow(group, search))));
}
