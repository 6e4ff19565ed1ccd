// Asks the worker for news while the page is in sight, and shows what the address after # selects.

import {html, show} from "./dom.js";
import {downloadResult, downloadTrace} from "./download.js";
import {groupsCard, searchBox} from "./groups.js";
import {isStale, tiles, warnings} from "./health.js";
import {jobCard} from "./job.js";
import {linksCard} from "./links.js";
import {hasEnded, searchLink, workersLink} from "./parts.js";
import {endedCard, queueCard} from "./queue.js";
import {TIMEOUT_WITH_ALL_WORKERS_MS, Refusal, jobPath, request, requestInsistently, signIn, signOut, token} from "./session.js";
import {TIMELINE_BINS} from "./story.js";
import {sitesCard, workersCard} from "./workers.js";

const POLL_INTERVAL_MS = 2000;
const AFTER_TYPING_MS = 200;

const element = (id) => document.getElementById(id);
const nothingKnown = () => ({me: null, cluster: null, resources: null, jobs: null, found: null, job: {}, heardAt: 0, problem: null});

let known = nothingKnown();
let extras = {};  // of the selected job, asked for apart from the news: {id, story, timeline, download}
let search = "";  // it lasts while one of its jobs is selected
let showsAllWorkers = false;
let showsDetails = false;  // of a story
let round = 0;  // of asking; the answers of an earlier one are dropped
let timer;

function route() {
  const [, page, escaped = ""] = location.hash.split("/");
  let argument = escaped;
  try {
    argument = decodeURIComponent(escaped);
  } catch {
    // It is then shown as it was typed.
  }
  return {jobId: page === "jobs" && argument ? argument : null, filter: page === "workers" ? argument : null,
    search: page === "find" ? argument : page === "jobs" ? search : ""};
}

// Showing

function showFreshness() {
  const {me, cluster} = known;
  const onWorkers = route().filter !== null;
  const stale = cluster !== null && isStale(known);
  document.body.classList.toggle("stale", stale);
  show(element("warnings"), warnings(known));
  show(element("bar"), cluster && [
    html("nav", html("a", {href: "#/", "aria-current": !onWorkers && "page"}, "Jobs"),
      html("a", {href: "#/workers", "aria-current": onWorkers && "page"}, "Workers")),
    html("span", {class: `pulse ${stale ? "is-bad" : "is-good"}`}, `${stale ? "out of date" : "live"}, from ${cluster.seen_by}`),
    token() && [html("span.me", me.name), html("button.quiet", {"data-action": "sign-out"}, "Sign out")]]);
}

function showPage() {
  showFreshness();
  const {me, cluster, resources, jobs, found} = known;
  if (!cluster) return show(element("page"));
  const {jobId, filter} = route();
  const {document: job, problem} = known.job.id === jobId ? known.job : {};
  const cards = filter !== null ? workersCard(cluster, resources, filter, showsAllWorkers) :
    [searchBox(search), groupsCard(found, search), queueCard(found, jobId, search),
      jobId && jobCard(jobId, job, problem, me, extras.id === jobId ? extras : {}), endedCard(found, jobId)];
  show(element("page"), tiles(cluster, resources, jobs),
    html("div.columns", html("div.stack", cards), html("div.stack", sitesCard(cluster), linksCard(cluster, resources))));
  const [box, text] = filter === null ? [element("search"), search] : [element("filter"), filter];
  if (box.value !== text) box.value = text;
}

function askForToken(refusal) {
  ++round;
  signOut();
  known = nothingKnown();
  extras = {};
  showPage();
  element("cancelling").close();
  element("refusal").textContent = refusal;
  element("sign-in").hidden = false;
  element("token").focus();
}

// Asking

const refusedAs = (fallback) => (problem) => {
  if (problem instanceof Refusal && problem.status !== 401) return fallback(problem);
  throw problem;
};

// A job that has ended, or is not there, is not asked for again until it is selected again.
async function newsOfJob(id) {
  const earlier = known.job.id === id ? known.job : {id};
  if (id === null || earlier.settled) return earlier;
  return request(`${jobPath(id)}/overview`).then(
    (document) => ({id, document, settled: hasEnded(document)}),
    refusedAs(({status, message}) => (status >= 500 || status === 429 ? {...earlier, problem: message} : {id, problem: message, settled: true})));
}

// Every worker may have to be asked for these, so each is asked for once in a stage of the job, unless that fails.
async function askForExtra(name, suffix, stage) {
  const mine = extras, earlier = mine[name] ?? {};
  if (earlier.asking || earlier.stage === stage) return;
  mine[name] = {...earlier, asking: true};
  mine[name] = await requestInsistently(jobPath(mine.id) + suffix, TIMEOUT_WITH_ALL_WORKERS_MS).then(
    (document) => ({document, stage}),
    ({status, message}) => ({document: earlier.document, problem: message, stage: status === 404 ? stage : undefined}));
  showPage();
}

const askForTimeline = (stage) => askForExtra("timeline", `/timeline?bins=${TIMELINE_BINS}`, stage);

function askForExtras({id, document: job}) {
  if (extras.id !== id) extras = {id};
  if (!job) return;
  const stage = [job.state, job.phase, job.epoch, job.recoveries.length, showsDetails].join();
  askForExtra("story", `/logs?details=${showsDetails}`, stage);
  if (hasEnded(job) && job.attempts.length > 0) askForTimeline(job.state);
}

async function gatherNews() {
  const me = known.me ?? await request("/v1/me");
  const ifThere = (path) => request(path).catch(refusedAs(() => null));
  const [cluster, resources, jobs, job, found] = await Promise.all([
    request("/v1/overview/cluster"), ifThere("/v1/overview/resources"), ifThere("/v1/overview/jobs"), newsOfJob(route().jobId),
    search && ifThere(`/v1/overview/jobs?find=${encodeURIComponent(search)}`)]);
  return {me, cluster, resources, jobs, found: found === "" ? jobs : found, job, heardAt: Date.now(), problem: null};
}

async function poll() {
  clearTimeout(timer);
  if (document.hidden || !element("sign-in").hidden) return;
  const mine = ++round;
  const news = await gatherNews().catch((problem) => problem);
  if (mine !== round) return;
  if (news.status === 401) return askForToken(token() ? news.message : "");
  known = news instanceof Error ? {...known, problem: news.message} : news;
  timer = setTimeout(poll, POLL_INTERVAL_MS);
  if (known.problem === null) askForExtras(known.job);
  showPage();
}

// Acting

function startSession(newToken, remember) {
  signIn(newToken, remember);
  known = nothingKnown();
  extras = {};
  element("token").value = "";
  element("sign-in").hidden = true;
}

async function download(what, fetchAndSave) {
  const mine = extras;
  mine.download = {note: `Fetching ${what}…`};
  showPage();
  mine.download = await fetchAndSave(known.job.document).then(() => ({}), ({message}) => ({problem: `Could not save ${what}: ${message}.`}));
  showPage();
}

const actions = {
  "download-x": () => download("x", downloadResult),
  "download-trace": () => download("the timeline", downloadTrace),
  "toggle-details"() {
    showsDetails = !extras.story?.document?.details;
    askForExtras(known.job);
  },
  "draw-timeline": () => askForTimeline(Date.now()),
  "sign-out": () => askForToken(""),
  "show-all"() {
    showsAllWorkers = true;
    showPage();
  },
  theme() {
    const root = document.documentElement;
    const dark = root.dataset.theme ? root.dataset.theme === "dark" : matchMedia("(prefers-color-scheme: dark)").matches;
    localStorage.setItem("theme", root.dataset.theme = dark ? "light" : "dark");
  },
  cancel(button) {
    element("cancelled-id").textContent = button.dataset.id;
    element("cancelled-id").dataset.created = button.dataset.created;
    element("cancel-problem").textContent = "";
    element("cancelling").showModal();
  },
  keep: () => element("cancelling").close(),
  async "confirm-cancel"() {
    try {
      // It names the job that was shown, so it cannot hit a later one with the same id.
      const {textContent: id, dataset} = element("cancelled-id");
      await request(`${jobPath(id)}/cancel?created_at_s=${dataset.created}`, "POST");
      element("cancelling").close();
      poll();
    } catch (problem) {
      element("cancel-problem").textContent = `It may not have been cancelled: ${problem.message}`;
    }
  },
};

// A link may bring a token after the #, which the browser sends to nobody. It leaves the address at once.
function followAddress() {
  if (location.hash.startsWith("#token=")) {
    startSession(location.hash.slice("#token=".length), false);
    history.replaceState(null, "", "#/");
  }
  search = route().search;
  showPage();
  document.querySelector(".card.job")?.scrollIntoView({block: "nearest"});
  poll();
}

document.addEventListener("click", ({target}) => {
  const button = target.closest("[data-action]");
  if (button) actions[button.dataset.action](button);
});
element("page").addEventListener("input", ({target}) => {
  history.replaceState(null, "", (target.id === "search" ? searchLink : workersLink)(target.value));
  search = route().search;
  showPage();
  clearTimeout(timer);
  timer = setTimeout(poll, AFTER_TYPING_MS);
});
element("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  startSession(element("token").value, element("remember").checked);
  poll();
});
document.addEventListener("visibilitychange", poll);
addEventListener("hashchange", followAddress);
setInterval(showFreshness, 1000);

document.documentElement.dataset.theme = localStorage.getItem("theme") ?? "";
followAddress();
