// The queue on a time line, and the jobs that have ended.

import {html} from "./dom.js";
import {clock, count, duration, measure, percent, plural} from "./format.js";
import {badge, card, groupLink, hasEnded, jobLink, nothing, table} from "./parts.js";

const TICKS_S = [1, 2, 5, 10, 20, 30, 120, 300, 600, 1200, 1800, 3600, 7200, 21600, 86400, 604800];

function nameCell(job) {
  if (job.id === undefined) return html("td.muted", "another user’s");
  return html("td.name", html("a", {href: jobLink(job.id), title: job.id}, job.id),
    job.group && !job.id.startsWith(job.group) && html("div.label", html("a.muted", {href: groupLink(job.group)}, `in ${job.group}`)),
    job.label && html("div.label.muted", {title: job.label}, job.label));
}

function jobRow(job, selected, ...cells) {
  return html("tr", {class: job.id !== undefined && job.id === selected && "selected"}, nameCell(job),
    html("td", badge(job.state, job.state === "running" && job.phase ? job.phase : job.state),
      job.warning && !hasEnded(job) && html("span", {title: job.warning}, " ", badge("is-warn", "may be free to move"))),
    html("td.number", count(job.n)), cells);
}

// In seconds from now, or nothing if the job has no estimate.
function span(job, nowS) {
  if (job.estimated_finish_s == null) return null;
  return [job.estimated_start_s ?? Math.min(0, (job.started_at_s ?? nowS) - nowS), job.estimated_finish_s];
}

function timeScale(spans) {
  const last = Math.max(1, ...spans.map(([, end]) => end));
  // The past gets a third of the width at most.
  const first = Math.max(-last / 2, Math.min(0, ...spans.map(([start]) => start)));
  const place = (time) => (100 * (Math.max(time, first) - first)) / (last - first);
  const stride = TICKS_S.find((tick) => tick > (last - first) / 4.5) ?? last;
  const ticks = Array.from({length: Math.ceil((0.9 * last) / stride)}, (_, i) => i * stride);
  return {place, ticks};
}

function axis({place, ticks}) {
  return html("div.axis", ticks.map((time) =>
    html("span", {style: `left: ${place(time)}%`}, time === 0 ? "now" : `+${duration(time).replace(" 0 min", "")}`)));
}

function track(job, nowS, {place, ticks}) {
  const times = span(job, nowS);
  if (!times) return html("td.muted.clipped", {title: job.reason}, job.reason);
  const [start, end] = times;
  const bar = (kind, from, to) => html("div", {class: `bar ${kind}`, style: `left: ${place(from)}%; width: ${place(to) - place(from)}%`});
  return html("td.track", {title: job.reason || undefined}, html("div",
    ticks.map((time) => html("i", {style: `left: ${place(time)}%`})),
    bar(job.state, start, end), start < 0 && bar("done", start, 0)));
}

function estimateCell(seconds, nowS) {
  if (seconds == null) return html("td.number.muted", "–");
  return html("td.number", {title: `At about ${clock(nowS + seconds)}`}, seconds < 1 ? "now" : `in ${duration(Math.round(seconds))}`);
}

export function queueCard(jobs, selected, search) {
  if (!jobs) return card("queue", "Queue", "", nothing("The queue cannot be read from this worker now."));
  if (jobs.unfinished.length === 0) {
    if (search) return card("queue", "Queue", "", nothing("No running or waiting job matches."));
    return card("queue", "Queue", "", nothing(["No jobs are running or waiting. Start one with ", html("code", "farsolve solve A.npy b.npy -o x.npy")]));
  }
  const nowS = jobs.read_at_s;
  const spans = jobs.unfinished.map((job) => span(job, nowS)).filter(Boolean);
  const scale = timeScale(spans);
  const rows = jobs.unfinished.map((job) => jobRow(job, selected,
    html("td.number", ["running", "paused"].includes(job.state) && percent(job.time_fraction)), track(job, nowS, scale),
    estimateCell(job.estimated_start_s, nowS), estimateCell(job.estimated_finish_s, nowS)));
  return card("queue", "Queue", jobs.unlisted > 0 ? `and ${count(jobs.unlisted)} more` : "times are estimates",
    table(["Job", "State", ">n", ">Done", spans.length > 0 ? axis(scale) : "", ">Starts", ">Finishes"], rows));
}

export function endedCard(jobs, selected) {
  if (!jobs?.ended.length) return null;
  const note = (job) => job.reason || job.warning || (job.recoveries > 0 && `recovered from ${plural(job.recoveries, "fault")}`);
  const rows = jobs.ended.map((job) => jobRow(job, selected,
    html("td.number", job.solve_s > 0 ? duration(job.solve_s) : "–"), html("td.muted", job.method), html("td.number", measure(job.backward_error)),
    html("td.muted.clipped", {title: note(job)}, note(job)),
    html("td.number.muted", `${duration(Math.max(0, Math.round(jobs.read_at_s - job.ended_at_s)))} ago`)));
  return card("ended", "Ended", ["the latest; ", html("code", "farsolve list"), " has all"],
    table(["Job", "State", ">n", ">Solve", "Method", ">Backward error", "", ">Ended"], rows));
}
