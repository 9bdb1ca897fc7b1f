// The panels that describe the cluster and its history. Each takes the view from api.js and returns DOM nodes.

import { createBarChart, createLinearAxis } from "./charts.js";
import { createBadge, createElement, createTable, createText } from "./elements.js";
import { formatCount, formatDuration, formatNames, formatPercent, formatTime } from "./format.js";
import { STATE_COLORS } from "./retrain_panels.js";

const MAX_ROW_COUNT = 8;
const COEFFICIENT_COUNT = 5;
const NO_MODEL = "No model has been published.";

function createTile(name, value, detail, color = "") {
  const figure = createElement("strong", { class: color }, value);
  return createElement("div", { class: "tile" }, createText("muted", name), figure, createText("muted", detail));
}

function createModelTiles({ model, versions, now }) {
  if (!model) return [createTile("Published model", "none", NO_MODEL, "warning")];
  const age = versions[0] && now - versions[0].committed_at;
  const isComplete = model.missing_shards.length === 0;
  const missing = isComplete ? "every shard" : `missing ${formatNames(model.missing_shards, 2)}`;
  return [
    createTile("Published model", `v${model.version}`, model.snapshot),
    createTile(
      "Model age",
      formatDuration(age && Math.max(1, age)),
      `${model.round_count} rounds, ${model.pooled_round_count} pooled`,
    ),
    createTile("Model coverage", formatPercent(model.coverage), missing, isComplete ? "" : "warning"),
  ];
}

export function renderSummary(view) {
  const { replicas, leader, workers, sites, schedule, queued_retrain_ids: queue } = view.status;
  const readyCount = replicas.filter((replica) => replica.is_ready).length;
  const replicaColor = readyCount === replicas.length ? "" : 2 * readyCount > replicas.length ? "warning" : "bad";
  const dueAt = schedule?.next_due_at;
  const next = dueAt == null ? "on request" : dueAt < view.now ? "due" : `in ${formatDuration(dueAt - view.now)}`;
  return [
    ...createModelTiles(view),
    createTile("Workers", formatCount(workers.length), `in ${sites.length} ${sites.length === 1 ? "site" : "sites"}`),
    createTile(
      "Ready replicas",
      `${readyCount} / ${replicas.length}`,
      leader ? `led by ${leader}` : "no leader",
      replicaColor,
    ),
    createTile("Next retrain", next, `${queue.length} queued`),
  ];
}

export function renderDurations({ retrains }) {
  const finished = retrains.filter((retrain) => retrain.finished_at !== null).reverse();
  if (finished.length === 0) return createText("muted", "No retrain has finished.");
  const options = {
    title: "Duration of recent retrains",
    labels: finished.map((retrain) => (retrain.version === null ? "" : `v${retrain.version}`)),
    axis: createLinearAxis(Math.max(0.1, ...finished.map((retrain) => retrain.age_seconds))),
    limit: { value: finished.at(-1).deadline_seconds, label: "deadline" },
  };
  const bars = finished.map(({ state, snapshot, age_seconds }) => ({
    color: state === "published" ? "primary" : "bad",
    value: age_seconds,
    title: `${snapshot}: ${state} after ${formatDuration(age_seconds)}`,
  }));
  return createBarChart(options, bars);
}

export function renderReplicas({ status }) {
  const describeState = ({ is_ready, is_reachable, reason }) => {
    if (is_ready) return createBadge("ready", "good");
    return [
      is_reachable ? createBadge("not ready", "warning") : createBadge("unreachable", "bad"),
      createText("muted", reason),
    ];
  };
  const columns = [
    ["Name", (replica) => replica.name],
    ["Role", (replica) => (replica.is_leader ? createBadge("leader", "primary") : replica.is_reachable && "follower")],
    ["State", describeState],
    ["Version", (replica) => replica.latest_version ?? "–", "number"],
  ];
  return createTable(columns, status.replicas);
}

export function renderCoefficients({ model }) {
  const terms = (model?.feature_names ?? []).map((name, index) => ({ name, value: model.coefficients[index] }));
  terms.sort((a, b) => Math.abs(b.value) - Math.abs(a.value));
  const columns = [
    ["Feature", (term) => term.name],
    ["Coefficient", (term) => term.value.toPrecision(4), "number"],
  ];
  return createTable(columns, terms.slice(0, COEFFICIENT_COUNT), NO_MODEL);
}

export function renderRetrains({ retrains }) {
  const createLink = ({ id, snapshot }) =>
    createElement("a", { href: `#${new URLSearchParams({ retrain: id })}` }, snapshot);
  const columns = [
    ["Snapshot", createLink],
    ["State", (retrain) => createBadge(retrain.state, STATE_COLORS[retrain.state])],
    ["Rounds", (retrain) => retrain.round_count, "number"],
    ["Duration", (retrain) => formatDuration(retrain.age_seconds), "number"],
    ["Submitted (UTC)", (retrain) => formatTime(retrain.submitted_at), "number"],
  ];
  return createTable(columns, retrains.slice(0, MAX_ROW_COUNT), "No retrain has been submitted.");
}

export function renderVersions({ versions }) {
  const describeSource = ({ source_version }) =>
    source_version !== null && createBadge(`copy of v${source_version}`, "warning");
  const columns = [
    ["Version", (version) => [`v${version.version} `, describeSource(version)]],
    ["Snapshot", (version) => version.snapshot],
    ["Coverage", (version) => formatPercent(version.coverage), "number"],
    ["Published (UTC)", (version) => formatTime(version.committed_at), "number"],
  ];
  return createTable(columns, versions.slice(0, MAX_ROW_COUNT), NO_MODEL);
}
