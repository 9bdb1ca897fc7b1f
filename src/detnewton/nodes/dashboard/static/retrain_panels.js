// The panels that describe the selected retrain. Each takes the view from api.js and returns DOM nodes.
// A panel without content is hidden.

import { createLinearAxis, createLineChart, createLogarithmicAxis } from "./charts.js";
import {
  createBadge,
  createElement,
  createLink,
  createMeter,
  createRow,
  createSpan,
  createTable,
  createText,
  describeRetrainState,
  getStateColor,
  hasFailedGate,
} from "./elements.js";
import {
  formatBytes,
  formatCount,
  formatCoverage,
  formatDuration,
  formatExponential,
  formatFixed,
  formatOmittedSites,
  formatPercent,
  formatPrecise,
} from "./format.js";
import { DELETED_MODEL } from "./history_panels.js";
import { renderStages } from "./stages.js";

const GAP_TOLERANCE = 1e-8;
const ID_GAP_TOLERANCE = 1e-6;
const MEASURE_NAMES = {
  expected_log_loss: "Expected log-loss",
  normalized_entropy: "Normalized entropy",
  click_rate: "Click rate",
  site_share: "Row share",
  column_scale: "Column magnitude",
  baseline: "Accepted snapshots",
};

function describeProgress({ state, progress, suspended_sites: suspendedSites }) {
  const { round_number: roundNumber, coverage } = progress;
  if (progress.is_coverage_known === false) {
    return createText("", "The share of the data that has reported is unknown, because the size of some shards is.");
  }
  if (roundNumber === 0) return createText("", "The workers are listing their files.");
  const omission = formatOmittedSites(suspendedSites);
  return [
    createText("", `Round ${roundNumber}: ${formatPercent(coverage)} of the data${omission} has reported.`),
    createMeter(coverage, getStateColor(state), "Share of the data that has reported"),
  ];
}

function describeShards({ progress, shard_errors: finalErrors, state }) {
  const awaitedShards = state === "delayed" ? (progress?.awaited_shards ?? []) : [];
  const causes = new Map(Object.entries(progress?.shard_errors ?? finalErrors));
  for (const shard of awaitedShards) if (!causes.has(shard)) causes.set(shard, "awaited");
  const columns = [
    ["Missing shard", ([shard]) => shard, "text"],
    ["Cause", ([, cause]) => cause, "text"],
  ];
  return createTable("shards", columns, [...causes], { getKey: ([shard]) => shard });
}

function describeSkippedSnapshots({ skipped_snapshots: causes }) {
  const columns = [
    ["Skipped snapshot", ([snapshot]) => snapshot, "text"],
    ["Cause", ([, cause]) => cause, "text"],
  ];
  return createTable("skipped-snapshots", columns, Object.entries(causes), { getKey: ([snapshot]) => snapshot });
}

// An id can run again, and then names its newest attempt. The versions of earlier attempts still link to it.
function describeEarlierAttempt({ id, state }, versions) {
  const earlier = state !== "published" && versions.find((version) => version.retrain_id === id);
  const text = `The model of an earlier attempt under this id was published as v${earlier?.version}.`;
  return earlier && createText("", `${text} The rest of this panel describes the newest attempt.`);
}

function describeEffect({ retrain, model: { published }, publishedModel, lastModel }) {
  const inService = published ? `v${published.version} of ${published.snapshot} is in service` : "none is in service";
  if (retrain.state === "published") {
    const effect = retrain.replaced_by === null ? "Its model is in service." : `It was replaced: ${inService}.`;
    return `Published as v${retrain.version}. ${effect}`;
  }
  if (hasFailedGate(retrain)) return `This candidate is not fit to be published; ${inService}.`;
  if (retrain.state === "candidate" && publishedModel && lastModel && lastModel.label !== publishedModel.label) {
    const cause = `It cannot be promoted, because it predicts ${lastModel.label} instead of ${publishedModel.label}`;
    const option = createElement("code", {}, "--allow-label-change");
    return [`${cause}; ${inService}. To change the label, retrain the model with `, option, "."];
  }
  if (retrain.state === "candidate") {
    const command = createElement("code", {}, `detnewton model promote ${retrain.version}`);
    return [`Its model is not published; ${inService}. To publish it, run `, command, "."];
  }
  return retrain.finished_at !== null && `It published no model; ${inService}.`;
}

function describeAge({ is_expired: isExpired, age_seconds: ageSeconds, deadline_seconds: deadlineSeconds }) {
  if (isExpired) return createSpan("end muted", "Its details have expired: only the outcome and the last round remain.");
  const text = `${formatDuration(ageSeconds)} of the ${formatDuration(deadlineSeconds)} deadline`;
  return createSpan(ageSeconds > deadlineSeconds ? "end bad" : "end", text);
}

function describeSuspendedSites({ suspended_sites: sites = [] }) {
  const text = `It omits the rows of ${sites.join(", ")} because of a suspension. Its coverage does not count them.`;
  return sites.length > 0 && createText("warning", text);
}

export function renderRetrain(view) {
  const { retrain, retrainId, model, modelName, versions } = view;
  if (!model) return createText("bad", `Model ${modelName} does not exist.`);
  const link = retrainId && createLink({ model: modelName }, "Follow the newest");
  if (retrainId && !retrain) return createRow(createSpan("bad", `Retrain ${retrainId} does not exist.`), link);
  if (!retrain) return createText("muted", model.is_deleted ? DELETED_MODEL : "No retrain has been submitted.");
  const heading = createRow(
    createElement("strong", {}, retrain.snapshot),
    createBadge(describeRetrainState(retrain)),
    createSpan("muted", retrain.id),
    link,
    describeAge(retrain),
  );
  const isExplainedByGate = (retrain.state === "rejected" || hasFailedGate(retrain)) && retrain.gate?.failed_checks.length > 0;
  const effect = describeEffect(view);
  return [
    describeEarlierAttempt(retrain, versions),
    heading,
    effect && createText("", effect),
    createText("muted", isExplainedByGate ? retrain.gate.violations[0] : retrain.reason),
    describeSuspendedSites(retrain),
    retrain.progress && describeProgress(retrain),
    renderStages(retrain),
    describeShards(retrain),
    describeSkippedSnapshots(retrain),
  ];
}

export function renderConvergence({ rounds, hasIds }) {
  const tolerance = hasIds ? ID_GAP_TOLERANCE : GAP_TOLERANCE;
  const values = rounds.map((round) => round.gap_estimate);
  const gaps = values.filter((gap) => gap !== null);
  if (gaps.length === 0) return null;
  const minimum = Math.max(1e-16, Math.min(tolerance / 10, ...gaps));
  const options = {
    title: "Estimated relative gap by round",
    labels: rounds.map((round) => round.round_number),
    axis: createLogarithmicAxis(minimum, Math.max(1e-4, ...gaps)),
    limit: { value: tolerance, label: `tolerance ${tolerance.toExponential()}` },
  };
  return createLineChart(options, [{ color: "primary", values }]);
}

export function renderWeights({ rounds }) {
  if (!rounds.some((round) => round.weights)) return null;
  const seriesList = [
    ["exponent", "exponent", "primary"],
    ["effective_share", "effective share", "secondary"],
    ["largest_weight", "largest weight", "warning"],
  ].map(([field, name, color]) => ({ name, color, values: rounds.map((round) => round.weights?.[field]) }));
  const labels = rounds.map((round) => round.round_number);
  return [
    createLineChart({ title: "Weight diagnostics by round", labels, axis: createLinearAxis(0, 1) }, seriesList),
    createRow(seriesList.map(({ name, color }) => createBadge(name, color))),
  ];
}

export function renderRounds({ retrain, rounds, lastModel, hasIds }) {
  const columns = [
    ["Round", (round) => round.round_number],
    ["Kind", (round) => (round.uses_reference ? `${round.kind}, on the reference` : round.kind)],
    ["Coverage", (round) => formatCoverage(round.coverage, retrain.suspended_sites), "number"],
    ["Gap", (round) => formatExponential(round.gap_estimate), "number"],
    ["Objective", (round) => formatFixed(round.loss, 9), "number"],
    ["Workers", (round) => formatCount(round.worker_count || round.shard_count), "number"],
    ["Absent shards", (round) => formatCount(round.absent_shard_count), "number"],
    ["Moved splits", (round) => formatCount(round.moved_split_count), "number"],
    ["Received", (round) => formatBytes(round.contribution_bytes), "number"],
    ["Gather", (round) => formatDuration(round.timings.gather), "number"],
    ["Slowest worker", (round) => round.slowest_worker ?? "–", "text"],
    ["Version", ({ version }) => (hasIds && version !== lastModel?.version ? "checkpoint" : version), "number"],
  ];
  return createTable("rounds", columns, rounds.toReversed(), { getKey: (round) => round.version });
}

// The checks compare click rates that are corrected for `negative_sampling_rate`.
function createFailedCheckTable(checks, isSampled) {
  const names = isSampled ? { ...MEASURE_NAMES, click_rate: "Corrected click rate" } : MEASURE_NAMES;
  const columns = [
    ["Failed check", ({ measure, site }) => names[measure] + (site === null ? "" : ` of ${site}`), "text"],
    ["Value", (check) => createSpan("bad", formatPrecise(check.value, 4)), "number"],
    ["Baseline", (check) => formatPrecise(check.baseline, 4), "number"],
  ];
  return createTable("checks", columns, checks, { getKey: (check) => `${check.measure} ${check.site}` });
}

// `samplingRate` is null if the retrain's settings are no longer stored.
function listClickRateColumns(samplingRate) {
  const createColumn = (heading, getRate) => [heading, (row) => formatPrecise(getRate(row.click_rate), 3), "number"];
  const sampled = createColumn(samplingRate === 1 ? "Click rate" : "Sampled click rate", (rate) => rate);
  if (samplingRate === 1 || samplingRate === null) return [sampled];
  return [sampled, createColumn("Corrected click rate", (rate) => rate / (rate + (1 - rate) / samplingRate))];
}

export function renderGate({ retrain }) {
  const gate = retrain?.gate;
  if (!gate) return null;
  const samplingRate = retrain.settings && (retrain.settings.negative_sampling_rate ?? 1);
  const columns = [
    ["Site", (row) => row.site ?? createElement("strong", {}, "All"), "text"],
    ...listClickRateColumns(samplingRate),
    ["Log-loss", (row) => formatFixed(row.candidate.log_loss, 5), "number"],
    ["Previous", (row) => formatFixed(row.current?.log_loss, 5), "number"],
    ["Norm. entropy", (row) => formatFixed(row.candidate.normalized_entropy, 3), "number"],
    ["Calibration", (row) => formatFixed(row.candidate.calibration, 3), "number"],
    ["AUC", (row) => formatFixed(row.candidate.auc, 3), "number"],
  ];
  const sites = Object.entries(gate.sites).map(([site, comparison]) => ({ site, ...comparison }));
  const rows = `on ${formatCount(gate.overall.row_count)} ${gate.is_held_out ? "held-out" : "training"} rows`;
  return [
    createRow(createBadge(gate.violations.length === 0 ? "passed" : "failed"), createSpan("muted", rows)),
    createFailedCheckTable(gate.failed_checks, samplingRate !== 1),
    createTable("gate", columns, [gate.overall, ...(sites.length > 1 ? sites : [])], { getKey: (row) => row.site ?? "" }),
  ];
}

export function renderRejections({ retrain, rounds }) {
  const counts = new Map();
  for (const [reason, count] of rounds.flatMap((round) => Object.entries(round.rejections))) {
    counts.set(reason, (counts.get(reason) ?? 0) + count);
  }
  // The live counts include the rounds that this leader has committed.
  for (const [reason, count] of Object.entries(retrain?.progress?.rejections ?? {})) {
    counts.set(reason, Math.max(counts.get(reason) ?? 0, count));
  }
  const columns = [
    ["Reason", ([reason]) => reason.replaceAll("_", " ")],
    ["Count", ([, count]) => formatCount(count), "number"],
  ];
  return createTable("rejections", columns, [...counts].sort(), { getKey: ([reason]) => reason });
}
