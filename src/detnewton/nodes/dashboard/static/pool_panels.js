// The panels that describe the sites, the workers and their splits.

import { createBadge, createMeter, createTable, createText, getStateColor } from "./elements.js";
import { formatAge, formatBytes, formatCount, formatDuration, formatPercent, formatQuantity } from "./format.js";

const PROBLEM_STATES = ["failed", "unresponsive", "disconnected", "slow"];
const MOVE_CAUSES = {
  disconnected: "it disconnected",
  silent: "it went silent",
  failed: "it failed on them",
  slow: "it was slow",
};

export function renderSites({ status }) {
  const sites = status.sites.map((site) => {
    const responsiveCount = site.worker_count - site.unresponsive_worker_count;
    const state = responsiveCount === 0 ? "down" : responsiveCount < site.expected_worker_count ? "degraded" : "ready";
    return { ...site, responsiveCount, state: status.suspended_sites.includes(site.site) ? "suspended" : state };
  });
  const columns = [
    ["Site", (site) => site.site, "text"],
    ["State", (site) => createBadge(site.state)],
    ["Workers", (site) => `${site.responsiveCount} / ${site.expected_worker_count}`, "number"],
    ["Unresponsive", (site) => formatCount(site.unresponsive_worker_count), "number"],
    ["Disconnected", (site) => formatCount(site.expected_worker_count - site.worker_count), "number"],
  ];
  sites.sort((a, b) => (a.state === "ready") - (b.state === "ready"));
  return createTable("sites", columns, sites, { getKey: (site) => site.site, emptyText: "No worker has connected." });
}

function createLiveColumns() {
  const createProgress = ({ activity, state }) =>
    activity?.split_count > 0 && createMeter(activity.completed_share, getStateColor(state), "Share of its splits");
  return [
    ["Progress", createProgress],
    ["", ({ activity }) => activity?.split_count > 0 && formatPercent(activity.completed_share), "number"],
    ["Splits", ({ activity }) => formatCount(activity?.split_count), "number"],
    ["Assigned", ({ activity }) => formatBytes(activity?.byte_count), "number"],
    ["Read", ({ activity }) => formatBytes(activity?.read_byte_count), "number"],
    ["Busy", ({ activity }) => formatDuration(activity?.busy_seconds), "number"],
  ];
}

function createSummaryColumns(summaries) {
  if (summaries.length === 0) return [];
  const getValue = (values, key) => (Object.hasOwn(values, key) ? values[key] : null);
  const [first, last] = [summaries[0], summaries.at(-1)];
  const getBytes = ({ worker }) => getValue(first.read_byte_counts, worker);
  const createTimeColumn = (summary) => [
    `Time in round ${summary.round_number}`,
    ({ worker, shard }) => formatDuration(getValue(summary.slowest_shards, shard ?? worker)),
    "number",
  ];
  return [
    [`Read in round ${first.round_number}`, (worker) => formatBytes(getBytes(worker)), "number"],
    ...[...new Set([first, last])].map(createTimeColumn),
  ];
}

// The states are always the present ones. The other columns are of the selected model's running retrain, or else of
// the selected retrain. Without `retrains`, only the status could be read.
export function renderWorkers({ status, now, retrain, retrains = [status.retrain], summaries = [] }) {
  const running = [retrain, ...retrains].find((item) => item?.progress);
  const progress = running?.progress;
  const activities = new Map(progress?.workers.map((activity) => [activity.worker, activity]));
  const workers = [...status.workers, ...status.disconnected_workers].map((worker) => {
    const activity = activities.get(worker.worker);
    const connectedState = activity?.state ?? (worker.error ? "failed" : "connected");
    const state = worker.state === "connected" ? connectedState : worker.state;
    return { ...worker, activity, state, error: activity?.error ?? worker.error };
  });
  const collator = new Intl.Collator("en", { numeric: true });
  const hasProblem = (worker) => PROBLEM_STATES.includes(worker.state);
  workers.sort((a, b) => hasProblem(b) - hasProblem(a) || collator.compare(a.worker, b.worker));
  const describeState = ({ state, disconnected_at: disconnectedAt, error }) => [
    createBadge(state),
    disconnectedAt !== null && ` for ${formatAge(now - disconnectedAt)}`,
    error && createText("bad", error),
  ];
  const describeName = ({ worker, shard }) => [worker, shard && shard !== worker && createText("muted", shard)];
  const columns = [
    ["Worker", describeName, "text"],
    ["State", describeState, "text"],
    ...(progress ? createLiveColumns() : createSummaryColumns(summaries)),
    ["Site", (worker) => worker.site, "text last"],
  ];
  const counts = [...Map.groupBy(workers, (worker) => worker.state)].map(([state, all]) => `${all.length} ${state}`);
  const source = progress
    ? `. The progress is that of ${running.snapshot} for ${running.model}, in its open round.`
    : `.${summaries.length > 0 ? ` The bytes, and the times of each site's slowest, are of ${retrain.snapshot}.` : ""}`;
  const options = { getKey: (worker) => worker.worker, emptyText: "No worker has connected." };
  return [
    workers.length > 0 && createText("muted", counts.join(", ") + source),
    createTable("workers", columns, workers, options),
  ];
}

export function renderMoves({ retrain, rounds, summaries }) {
  if (!retrain) return null;
  const openMoves = retrain.progress?.moves.filter((move) => move.round_number > (rounds.at(-1)?.round_number ?? 0));
  const moves = [...summaries.flatMap((summary) => summary.moves), ...(openMoves ?? [])].reverse();
  const columns = [
    ["Splits of", (move) => move.worker, "text"],
    ["Because", (move) => MOVE_CAUSES[move.cause]],
    ["Moved", (move) => `${formatCount(move.split_count)} (${formatBytes(move.byte_count)})`, "number"],
    ["Taken by", (move) => formatQuantity(move.recipient_count, "worker"), "number"],
    ["Round", (move) => move.round_number, "number"],
    ["After", (move) => formatDuration(move.age_seconds), "number"],
  ];
  const getKey = (move) => `${move.worker} ${move.age_seconds}`;
  return createTable("moves", columns, moves, { getKey });
}
