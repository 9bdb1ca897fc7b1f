// The panels that describe the selected retrain. Each takes the view from api.js and returns DOM nodes.

import { createLinearAxis, createLineChart, createLogarithmicAxis } from "./charts.js";
import { createBadge, createElement, createMeter, createTable, createText } from "./elements.js";
import {
  formatBytes,
  formatCount,
  formatDuration,
  formatExponential,
  formatFixed,
  formatNames,
  formatPercent,
} from "./format.js";

const GAP_TOLERANCE = 1e-8;
const MAX_ERROR_COUNT = 8;
const NO_ROUND = "No round has been committed.";

export const STATE_COLORS = {
  pending: "muted",
  running: "primary",
  delayed: "warning",
  published: "good",
  candidate: "good",
  rejected: "bad",
  failed: "bad",
};

function describeProgress(progress) {
  const stage = progress.round_number === 0 ? "Loading" : `Round ${progress.round_number}`;
  const awaited = progress.awaited_shards.length > 0 ? ` Awaiting ${formatNames(progress.awaited_shards)}.` : "";
  const errors = Object.entries(progress.shard_errors);
  return [
    createText("", `${stage}: ${formatPercent(progress.coverage)} of the data has reported.${awaited}`),
    ...errors.slice(0, MAX_ERROR_COUNT).map(([shard, message]) => createText("bad", `${shard}: ${message}`)),
    errors.length > MAX_ERROR_COUNT && createText("bad", `${errors.length - MAX_ERROR_COUNT} more shards have errors.`),
  ];
}

export function renderRetrain({ retrain, isPinned }) {
  if (!retrain) return createText("muted", "No retrain has been submitted.");
  const share = retrain.age_seconds / retrain.deadline_seconds;
  const age = `${formatDuration(retrain.age_seconds)} of the ${formatDuration(retrain.deadline_seconds)} deadline`;
  const heading = createElement(
    "div",
    { class: "row" },
    createElement("strong", {}, retrain.snapshot),
    createBadge(retrain.state, STATE_COLORS[retrain.state]),
    createElement("span", { class: "muted" }, retrain.id),
    isPinned && createElement("a", { href: "#" }, "Follow the newest"),
    createElement("span", { class: share > 1 ? "end bad" : "end" }, age),
  );
  return [
    heading,
    createMeter(share, share > 1 ? "bad" : STATE_COLORS[retrain.state], "Share of the deadline used"),
    createText("muted", retrain.reason),
    ...(retrain.progress ? describeProgress(retrain.progress) : []),
  ];
}

export function renderConvergence({ rounds }) {
  const values = rounds.map((round) => round.gap_estimate);
  const gaps = values.filter((gap) => gap !== null);
  if (gaps.length === 0) return createText("muted", "No round has a gap estimate.");
  const minimum = Math.max(1e-16, Math.min(GAP_TOLERANCE / 10, ...gaps));
  const options = {
    title: "Estimated relative gap by round",
    labels: rounds.map((round) => round.round_number),
    axis: createLogarithmicAxis(minimum, Math.max(1e-4, ...gaps)),
    limit: { value: GAP_TOLERANCE, label: "tolerance" },
  };
  return createLineChart(options, [{ color: "primary", values }]);
}

export function renderWeights({ rounds }) {
  if (!rounds.some((round) => round.weights)) return createText("muted", "No round has used determinant weights.");
  const seriesList = [
    ["exponent", "exponent", "primary"],
    ["effective_share", "effective share", "secondary"],
    ["largest_weight", "largest weight", "warning"],
  ].map(([field, name, color]) => ({ name, color, values: rounds.map((round) => round.weights?.[field]) }));
  const labels = rounds.map((round) => round.round_number);
  return [
    createLineChart({ title: "Weight diagnostics by round", labels, axis: createLinearAxis(1) }, seriesList),
    createElement(
      "div",
      { class: "row" },
      seriesList.map(({ name, color }) => createBadge(name, color)),
    ),
  ];
}

export function renderRounds({ rounds }) {
  const describeKind = (round) => (round.uses_reference ? `${round.kind}, on the reference` : round.kind);
  const columns = [
    ["Round", (round) => round.round_number],
    ["Version", (round) => round.version],
    ["Kind", describeKind],
    ["Objective", (round) => formatFixed(round.loss, 9), "number"],
    ["Gap", (round) => formatExponential(round.gap_estimate), "number"],
    ["Coverage", (round) => formatPercent(round.coverage), "number"],
    ["Absent shards", (round) => formatCount(round.absent_shard_count), "number"],
    ["Effective workers", (round) => formatFixed(round.weights?.effective_sample_size, 1), "number"],
    ["Log-determinant range", (round) => formatFixed(round.weights?.log_determinant_range, 1), "number"],
    ["Received", (round) => formatBytes(round.contribution_bytes), "number"],
    ["Gather", (round) => formatDuration(round.timings.gather), "number"],
    ["Combine", (round) => formatDuration(round.timings.combine), "number"],
  ];
  return createTable(columns, rounds, NO_ROUND);
}

function groupShardsBySite({ status, summary, siteByShard }) {
  const sites = new Map();
  const getSite = (name = "(disconnected)") => {
    if (!sites.has(name)) sites.set(name, { name, workerCount: 0, shardCount: 0, absentShards: [], slowest: [] });
    return sites.get(name);
  };
  for (const { site, worker_count } of status.sites) getSite(site).workerCount = worker_count;
  for (const shard of summary?.shards ?? []) getSite(siteByShard.get(shard)).shardCount += 1;
  for (const shard of summary?.absent_shards ?? []) getSite(siteByShard.get(shard)).absentShards.push(shard);
  for (const [shard, seconds] of Object.entries(summary?.slowest_shards ?? {}).sort((a, b) => b[1] - a[1])) {
    getSite(siteByShard.get(shard)).slowest.push(`${shard} (${formatDuration(seconds)})`);
  }
  return [...sites.values()];
}

export function renderSites(view) {
  const getTotal = (site) => site.shardCount + site.absentShards.length;
  const createCoverage = (site) =>
    getTotal(site) > 0 &&
    createMeter(site.shardCount / getTotal(site), site.absentShards.length ? "warning" : "good", "Shards counted");
  const describeSlowest = ({ absentShards, slowest }) =>
    absentShards.length > 0
      ? createText("warning", `Absent: ${formatNames(absentShards, 3)}`)
      : slowest.slice(0, 2).join(", ");
  const columns = [
    ["Site", (site) => site.name],
    ["Workers", (site) => formatCount(site.workerCount), "number"],
    ["Shards counted", (site) => (getTotal(site) > 0 ? `${site.shardCount} / ${getTotal(site)}` : "–"), "number"],
    ["", createCoverage],
    ["Slowest", describeSlowest],
  ];
  return createTable(columns, groupShardsBySite(view), "No worker is connected.");
}

export function renderGate({ retrain }) {
  const gate = retrain?.gate;
  if (!gate) return createText("muted", "The gate has not evaluated this retrain.");
  const createColumn = (heading, getValue, digitCount) => [
    heading,
    ([, row]) => formatFixed(getValue(row), digitCount),
    "number",
  ];
  const columns = [
    ["Site", ([site]) => site],
    ["Rows", ([, row]) => formatCount(row.row_count), "number"],
    createColumn("Log-loss", (row) => row.candidate.log_loss, 5),
    createColumn("Previous", (row) => row.current?.log_loss, 5),
    createColumn("Norm. entropy", (row) => row.candidate.normalized_entropy, 3),
    createColumn("Calibration", (row) => row.candidate.calibration, 3),
    createColumn("AUC", (row) => row.candidate.auc, 3),
  ];
  const verdict = gate.violations.length === 0 ? createBadge("passed", "good") : createBadge("violated", "bad");
  return [
    createTable(columns, [[createElement("strong", {}, "All"), gate.overall], ...Object.entries(gate.sites)]),
    createElement(
      "div",
      { class: "row" },
      verdict,
      createText("muted", gate.is_held_out ? "on held-out rows" : "on training rows"),
    ),
    ...gate.violations.map((violation) => createText("bad", violation)),
  ];
}

export function renderRejections({ retrain, rounds }) {
  const committed = new Map();
  for (const [reason, count] of rounds.flatMap((round) => Object.entries(round.rejections))) {
    committed.set(reason, (committed.get(reason) ?? 0) + count);
  }
  const open = retrain?.progress?.rejections ?? {};
  const columns = [
    ["Reason", (reason) => reason.replaceAll("_", " ")],
    ["Committed rounds", (reason) => formatCount(committed.get(reason)), "number"],
    ["Open round", (reason) => formatCount(open[reason]), "number"],
  ];
  return createTable(
    columns,
    [...new Set([...committed.keys(), ...Object.keys(open)])].sort(),
    "None in this retrain.",
  );
}
