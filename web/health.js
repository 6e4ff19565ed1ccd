// The row of tiles that says at a glance whether all is well, and the warnings that say when not to trust it.

import {html} from "./dom.js";
import {bytes, clock, count, duration, percent, plural} from "./format.js";
import {advice, TROUBLES} from "./parts.js";

const STALE_AFTER_S = 7;
const DISK_WARNING = 0.9;
const MEMORY_WARNING = 0.95;
const WORKER_ALERTS = {down: "FarsolveWorkersDown", straggling: "FarsolveStragglers", draining: "retire-a-worker"};

const allWorkers = (cluster) => cluster.sites.flatMap((site) => site.workers);
const inState = (things, state) => things.filter((thing) => thing.state === state).length;

// `alert` is the runbook's section for a tile that is not well.
function tile(name, tone, value, detail, alert) {
  const sign = {good: "✓", warn: "!", bad: "✕"}[tone];
  return html("section", {class: `card tile ${name.toLowerCase()} is-${tone}`},
    html("h2", name, sign && html("span.sign", {role: "img", "aria-label": tone}, sign)),
    html("div.value", value), html("div.muted", detail), ["warn", "bad"].includes(tone) && advice(alert));
}

const alertWithoutQuorum = (cluster) => (cluster.recovering ? "FarsolveAwaitsRecovery" : "FarsolveNoQuorum");

function quorumTile(cluster) {
  const voters = cluster.sites.flatMap((site) => site.voters);
  const live = voters.filter((voter) => voter.live).length;
  const sites = cluster.sites.filter((site) => site.voters.some((voter) => voter.live)).length;
  const detail = `${live} of ${voters.length} voters, in ${sites} of ${plural(cluster.sites.length, "site")}`;
  if (!cluster.quorum) return tile("Quorum", "bad", "Lost", detail, alertWithoutQuorum(cluster));
  if (live === voters.length) return tile("Quorum", "good", "Held", detail);
  const spare = sites > cluster.needed_sites && 2 * (live - 1) > voters.length;
  const alert = sites < cluster.sites.filter((site) => site.voters.length > 0).length ? "FarsolveSiteDown" :
    spare ? "FarsolveVoterDown" : "FarsolveNoVoterToSpare";
  return tile("Quorum", "warn", spare ? "Held" : "Barely held", detail, alert);
}

function workersTile(cluster) {
  const workers = allWorkers(cluster);
  if (!cluster.quorum) return tile("Workers", "unknown", "Unknown", `of ${count(workers.length)}, without a quorum`);
  const troubles = TROUBLES.filter((state) => inState(workers, state) > 0);
  const detail = troubles.map((state) => `${count(inState(workers, state))} ${state}`).join(", ");
  return tile("Workers", troubles.length > 0 ? "warn" : "good",
    `${count(workers.length - inState(workers, "down"))} of ${count(workers.length)} live`, detail || "no stragglers",
    WORKER_ALERTS[troubles[0]]);
}

function protectionTile({protection, quorum}) {
  if (!protection || !quorum) return tile("Protection", "unknown", "Unknown", "the store cannot be checked from here");
  const {blocks, unreadable, under_protected: inRepair, tolerance, wanted_tolerance: wanted} = protection;
  if (unreadable > 0) {
    return tile("Protection", "bad", `${count(unreadable)} unreadable`, `and ${plural(blocks, "readable block")}`, "FarsolveBlocksUnreadable");
  }
  const early = protection.unacknowledged_jobs > 0 ? `, but for ${plural(protection.unacknowledged_jobs, "unacknowledged job")}` : "";
  const margin = `the data outlives any ${plural(tolerance, "worker")}${early}`;
  if (inRepair > 0 || tolerance < wanted) {
    return tile("Protection", "warn", inRepair > 0 ? `${count(inRepair)} in repair` : "Reduced", margin, "FarsolveRepairIsLate");
  }
  if (!protection.complete) return tile("Protection", "unknown", "Counting", `${plural(blocks, "block")} so far`);
  return tile("Protection", "good", "Full", margin);
}

function diskTile(cluster) {
  const {total_bytes: total, free_bytes: free} = cluster.disk;
  const fullest = Math.max(0, ...allWorkers(cluster).map((worker) => (worker.state !== "down" && worker.disk_used) || 0));
  const tone = !cluster.quorum ? "unknown" : fullest > DISK_WARNING ? "warn" : "good";
  return tile("Disk", tone, `${bytes(free)} free`, `of ${bytes(total)}; the fullest is at ${percent(fullest)}`, "FarsolveDiskFilling");
}

function memoryTile(resources) {
  const workers = resources?.memory ?? [];
  if (workers.length === 0) return tile("Memory", "unknown", "Unknown", "the workers have not answered yet");
  const sum = (key) => workers.reduce((total, worker) => total + worker[key], 0);
  const fullest = Math.max(...workers.map((worker) => worker.used_bytes / worker.total_bytes));
  return tile("Memory", fullest > MEMORY_WARNING ? "warn" : "good", `${bytes(sum("used_bytes"))} used`,
    `of ${bytes(sum("total_bytes"))}; the fullest is at ${percent(fullest)}`, "memory-is-short");
}

function jobsTile(jobs) {
  if (!jobs) return tile("Jobs", "unknown", "Unknown", "the queue cannot be read from here");
  const lines = jobs.unfinished;
  if (inState(lines, "paused") > 0) {
    return tile("Jobs", "bad", `${inState(lines, "paused")} paused`, "each one's reason says what it waits for", "FarsolveJobPaused");
  }
  const last = Math.max(0, ...lines.map((job) => job.estimated_finish_s ?? 0));
  const waiting = `${inState(lines, "queued")}${jobs.unlisted > 0 ? "+" : ""} queued`;
  return tile("Jobs", "plain", `${inState(lines, "running")} running`,
    last > 0 && jobs.unlisted === 0 ? `${waiting}; all done in about ${duration(last)}` : waiting);
}

export function tiles(cluster, resources, jobs) {
  return html("div.tiles", quorumTile(cluster), workersTile(cluster), protectionTile(cluster), diskTile(cluster),
    memoryTile(resources), jobsTile(jobs));
}

// Another worker of each site.
function elsewhere(cluster) {
  const others = cluster.sites.flatMap((site) =>
    site.workers.filter((worker) => worker.state !== "down" && worker.name !== cluster.seen_by).slice(0, 1)
      .map((worker) => html("a", {href: `${location.protocol}//${worker.address}/`}, `${worker.name} (${site.name})`)));
  return others.length > 0 && html("span.elsewhere", "Try", others);
}

const silenceS = (known) => (Date.now() - known.heardAt) / 1000;
export const isStale = (known) => known.problem !== null || silenceS(known) > STALE_AFTER_S;

export function warnings(known) {
  const {cluster, jobs, problem} = known;
  if (!cluster) return problem && html("p.warning.is-bad", `This worker does not answer: ${problem}`);
  if (isStale(known)) {
    return html("p.warning.is-bad", html("strong", `No news from ${cluster.seen_by} for ${duration(Math.round(silenceS(known)))}. `),
      `This is how things stood at ${clock(known.heardAt / 1000)}. `, elsewhere(cluster));
  }
  if (!cluster.quorum) {
    return html("p.warning.is-bad", html("strong", `${cluster.seen_by} has no quorum. `),
      `${cluster.reason} Workers and jobs are shown as last known. `, advice(alertWithoutQuorum(cluster)), " ", elsewhere(cluster));
  }
  return jobs?.age_s > STALE_AFTER_S &&
    html("p.warning.is-warn", `The voters are slow to answer. The jobs are shown as they were ${duration(jobs.age_s)} ago. `,
      advice("a-link-or-a-disk-is-bad"));
}
