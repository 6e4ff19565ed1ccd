// The pieces that several views share.

import {html} from "./dom.js";

export const TROUBLES = ["down", "straggling", "draining"];  // of workers

export const collator = new Intl.Collator("en", {numeric: true});
export const jobLink = (id) => `#/jobs/${encodeURIComponent(id)}`;
export const searchLink = (search) => `#/find/${encodeURIComponent(search)}`;
export const groupLink = (name) => searchLink(`group:${name}`);
export const workersLink = (filter) => `#/workers/${encodeURIComponent(filter)}`;
export const hasEnded = (job) => ["solved", "failed", "cancelled"].includes(job.state);

// To the runbook's section of that name.
export const advice = (section, words = "What to do") =>
  html("a.advice", {href: `/web/runbook.html#${section.toLowerCase()}`, target: "runbook"}, words);

export const badge = (state, label = state) => html("span", {class: `badge ${state}`}, label);
export const nothing = (sentence) => html("p.nothing", sentence);

export function card(name, title, aside, ...content) {
  return html(`section.card.${name}`, html("div.heading", html("h2", title), html("div.aside", aside)), content);
}

// A heading that starts with ">" is of a column of numbers.
export function table(headings, rows) {
  const heading = (text) => (text.startsWith?.(">") ? html("th.number", text.slice(1)) : html("th", text));
  return html("div.scroller", html("table", html("thead", html("tr", headings.map(heading))), html("tbody", rows)));
}

export function meter(fraction, tone = "") {
  return html("div.meter", html("div", {class: tone, style: `width: ${100 * Math.min(1, fraction ?? 0)}%`}));
}
