// One job: its progress, growth, accuracy, attempts and recoveries, with its timeline and its story.

import {html} from "./dom.js";
import {bytes, count, duration, measure, percent, plural} from "./format.js";
import {growthPlot} from "./growth.js";
import {badge, card, hasEnded, meter, nothing, table} from "./parts.js";
import {rankMap} from "./ranks.js";
import {storyTable, timelinePlot} from "./story.js";

const EPSILON = 2 ** -52;

const section = (name, title, ...content) => html(`div.part.${name}`, html("h3", title), content);
const fact = (label, value, note) => html("div", html("dt", label), html("dd", value, note && html("span.muted", ` ${note}`)));

function progress(job) {
  if (job.state === "uploading") {
    return html("div.progress", html("div.caption", html("span", html("strong", percent(job.fraction)), " of A has arrived")), meter(job.fraction));
  }
  if (job.steps === 0) return null;
  const tone = {running: "", solved: "is-good", failed: "is-bad"}[job.state] ?? "is-unknown";
  return html("div.progress",
    html("div.caption",
      html("span", html("strong", percent(job.time_fraction)), " · ", job.activity || `step ${count(job.step)} of ${count(job.steps)}`,
        !hasEnded(job) && html("span.muted", ` · checkpoint at ${count(job.checkpoint_step)}`)),
      job.estimated_finish_s != null && html("span", `about ${duration(Math.round(job.estimated_finish_s))} left`)),
    meter(job.time_fraction, tone));
}

function facts(job) {
  const {upload, queued, solve} = job.seconds;
  const estimate = (seconds) => `in about ${duration(Math.round(seconds))}`;
  return html("dl.facts",
    fact("System", `n = ${count(job.n)}`, `× ${count(job.rhs_count)}${job.dtype === "complex128" ? ", complex" : ""}`),
    job.transpose && fact("Equations", job.conjugate ? "Aᴴx = b" : "Aᵀx = b"),
    upload > 0 && fact("Upload", duration(upload)),
    job.stored_at_sites.length > 0 && fact(job.acknowledged === false ? "Not yet acknowledged; copies at" : "Saved at", plural(job.stored_at_sites.length, "site")),
    job.estimated_start_s != null && [fact("Starts", estimate(job.estimated_start_s)), fact("Finishes", estimate(job.estimated_finish_s))],
    job.attempts.length > 0 && [
      fact("Queued", duration(queued)), fact("Solve", duration(solve)),
      fact("Workers", count(job.workers), job.moved_tiles > 0 && `· ${plural(job.moved_tiles, "tile")} moved`),
      fact("Between sites", bytes(job.wan_bytes.solve), `in ${plural(job.wan_rounds, "round")}`)]);
}

function accuracy(job) {
  const bound = 100 * job.n * EPSILON;
  if (job.state !== "solved" && job.backward_error === null) {
    return nothing(hasEnded(job) ? "The job ended before an answer was measured." :
      `x is returned only if its backward errors, measured against the stored input, are at most ${measure(bound)}.`);
  }
  const row = (label, value, note) => html("tr", html("td", label), html("td.number", value), html("td.muted", note));
  const gated = (label, error) => row(label, measure(error), error !== null && error <= bound ?
    html("span.good", `✓ under ${measure(bound)}`) : html("span.bad", `✕ over ${measure(bound)}`));
  const forward = job.forward_error_estimate;
  return [
    html("table", html("tbody",
      gated("Backward error", job.backward_error), gated("Componentwise", job.componentwise_error),
      row("Forward error", measure(forward), forward > 0 && forward < 1 && `about ${Math.min(16, Math.floor(-Math.log10(forward)))} digits`),
      row("Entries need", job.digits_needed ?? "unknown", "digits, or their rounding may decide x"),
      row("Condition", measure(job.condition_estimate), "scaled, estimated"),
      row("Growth", measure(job.growth)), row("Refinement steps", job.refinement_steps))),
    job.result_sha256 && html("p.digest.muted", {title: job.result_sha256}, "SHA-256 of x: ", html("code", job.result_sha256)),
  ];
}

function factors(job) {
  const attempt = job.attempts.at(-1);
  if (attempt?.method !== "low-rank") return null;
  const matrixSize = job.n ** 2 * (job.matrix_dtype === "complex128" ? 16 : 8);
  const size = attempt.factor_bytes;
  return section("factors", "Low-rank factors", html("div.beside", rankMap(attempt), html("dl.facts",
    fact("Tolerance", measure(attempt.tolerance)), fact("Tiles", `up to ${count(attempt.panel_width)} wide`),
    size > 0 && [fact(job.step < job.steps ? "Size so far" : "Size", bytes(size), `${measure((100 * size) / matrixSize)}% of A`),
      fact("Held", attempt.twins ? "twice" : "once")],
    attempt.skeleton_rounds > 0 && fact("Skeleton rounds", count(attempt.skeleton_rounds)),
    attempt.passes > 0 && fact("Passes over A", count(attempt.passes)))));
}

function attempts(job) {
  const rows = job.attempts.map((attempt) => {
    const outcome = attempt.outcome === "running" && job.state !== "running" ? job.state : attempt.outcome;
    const notes = [attempt.shuffled_columns && "shuffled columns", attempt.reused_factors && "reused factors", attempt.detail];
    const form = attempt.method === "low-rank" ? measure(attempt.tolerance) : attempt.precision;
    return html("tr", html("td", attempt.method, " ", html("span.muted", form)), html("td.number", attempt.panel_width),
      html("td.number", measure(attempt.growth || null)), html("td.number", attempt.passes || "–"),
      html("td.prose", badge(outcome, outcome.replaceAll("_", "-")), " ", html("span.muted", notes.filter(Boolean).join("; "))));
  });
  return table(["Method", ">Panel width", ">Growth", ">Passes", "Outcome"], rows);
}

function recoveries(job) {
  if (job.recoveries.length === 0) return nothing("None was needed.");
  return table(["Cause", ">From step", ">Lost work", ">Took"], job.recoveries.map((recovery) =>
    html("tr", html("td.prose", recovery.cause), html("td.number", recovery.resumed_from_step),
      html("td.number", duration(recovery.lost_work_s)), html("td.number", duration(recovery.recovery_s)))));
}

const button = (action, label) => html("button", {"data-action": action}, label);

// A running job's is drawn on request, since the workers that send it are busy.
function timeline(job, drawn) {
  const buttons = [!hasEnded(job) && button("draw-timeline", "Draw it now"), drawn?.document && button("download-trace", "Download for Perfetto")];
  return section("timeline", ["Timeline", html("span.buttons", buttons)], timelinePlot(drawn, hasEnded(job) ? "Loading…" : "It is drawn when the job ends."));
}

function story(told) {
  const toggle = told?.document && button("toggle-details", told.document.details ? "Hide each worker’s part" : "Show each worker’s part");
  return section("story", ["Story", toggle], storyTable(told));
}

export function jobCard(id, job, problem, me, extras) {
  const close = html("a.close", {href: "#/", "aria-label": "Close"}, "✕");
  if (!job) return card("job", id, close, nothing(problem ?? "Loading…"));
  const mayCancel = !hasEnded(job) && (me.admin || job.owner === me.name);
  return card("job", [html("span.id", job.id), badge(job.state), job.label && html("span.label.muted", job.label)],
    [job.state === "solved" && html("button.primary", {"data-action": "download-x"}, "Download x"),
      mayCancel && html("button.danger", {"data-action": "cancel", "data-id": job.id, "data-created": job.created_at_s}, "Cancel"), close],
    problem && html("p.note.is-warn", `This is out of date. ${problem}`),
    extras.download?.note && html("p.note.is-plain", extras.download.note),
    extras.download?.problem && html("p.note.download.is-bad", extras.download.problem),
    job.reason && html("p", {class: `note reason ${job.state === "failed" ? "is-bad" : "is-unknown"}`}, job.reason),
    job.warning && html("p.note.is-warn", job.warning),
    progress(job), facts(job),
    job.attempts.length > 0 && html("div.parts",
      section("growth", "Growth", growthPlot(job)),
      hasEnded(job) && section("accuracy", "Accuracy", accuracy(job)),
      html("div", {class: `history ${job.attempts.length > 1 ? "long" : hasEnded(job) ? "wide" : ""}`},
        section("attempts", "Attempts", attempts(job)), section("recoveries", "Recoveries", recoveries(job)),
        !hasEnded(job) && section("accuracy", "Accuracy", accuracy(job)))),
    factors(job),
    job.attempts.length > 0 && timeline(job, extras.timeline),
    story(extras.story));
}
