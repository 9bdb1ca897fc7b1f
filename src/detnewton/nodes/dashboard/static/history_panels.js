// The panels that describe the selected model's retrains and versions.

import { createBarChart, createLinearAxis, createLineChart } from "./charts.js";
import {
  createBadge,
  createLink,
  createRow,
  createTable,
  createText,
  describeRetrainState,
  getStateColor,
} from "./elements.js";
import { formatCoverage, formatDuration, formatFixed, formatQuantity, formatTime } from "./format.js";

const NO_MODEL = "No model has been published.";
export const DELETED_MODEL = "The model was deleted, with its retrains. Its versions stay readable by number.";
const CHART_COLORS = {
  published: "primary",
  candidate: "secondary",
  rejected: "bad",
  "failed the gate": "warning",
  cancelled: "muted",
};
const ORIGIN_TEXTS = { revert: "revert to", override: "gate override of", promotion: "promotion of" };

const listFinished = (retrains) => retrains.filter((retrain) => retrain.finished_at !== null).reverse();
// The last round of a failed retrain can be a checkpoint, which is no version.
const listVersionLabels = (retrains) => retrains.map(({ state, version }) => (state === "failed" ? "" : `v${version}`));
const getEntropy = (retrain) => retrain.gate?.overall.candidate.normalized_entropy;

export function describeOrigin({ origin, source_version: sourceVersion }) {
  return origin !== "retrain" && createBadge(`${ORIGIN_TEXTS[origin]} v${sourceVersion}`, getStateColor(origin));
}

export function renderQuality({ retrains }) {
  const scored = listFinished(retrains).filter((retrain) => getEntropy(retrain) != null);
  if (scored.length === 0) return null;
  const titles = scored.map((retrain) => `${retrain.snapshot}: ${formatFixed(getEntropy(retrain), 4)}`);
  const seriesList = Object.entries(CHART_COLORS)
    .map(([state, color]) => {
      const values = scored.map((retrain) => (describeRetrainState(retrain) === state ? getEntropy(retrain) : null));
      return { state, color, values, titles, hasLine: state === "published" };
    })
    .filter(({ values }) => values.some((value) => value !== null));
  const entropies = scored.map(getEntropy);
  const axis = createLinearAxis(Math.max(0, Math.min(...entropies) - 0.005), Math.max(...entropies) + 0.005);
  const options = { title: "Normalized entropy of recent retrains", labels: listVersionLabels(scored), axis };
  const legend = seriesList.map(({ state, color }) => createBadge(state, color));
  return [createLineChart(options, seriesList), createRow(legend)];
}

export function renderDurations({ retrains }) {
  const finished = listFinished(retrains);
  if (finished.length === 0) return null;
  const options = {
    title: "Duration of recent retrains",
    labels: listVersionLabels(finished),
    axis: createLinearAxis(0, Math.max(0.1, ...finished.map((retrain) => retrain.age_seconds))),
    limit: { value: finished.at(-1).deadline_seconds, label: "deadline" },
  };
  const bars = finished.map((retrain) => ({
    color: CHART_COLORS[describeRetrainState(retrain)] ?? "bad",
    value: retrain.age_seconds,
    title: `${retrain.snapshot}: ${describeRetrainState(retrain)} after ${formatDuration(retrain.age_seconds)}`,
  }));
  return createBarChart(options, bars);
}

export function renderCoefficients({ publishedModel: model }) {
  const terms = (model?.feature_names ?? []).map((name, index) => ({ name, value: model.coefficients[index] }));
  terms.sort((a, b) => Math.abs(b.value) - Math.abs(a.value));
  const columns = [
    ["Feature", (term) => term.name, "text"],
    ["Coefficient", (term) => term.value.toPrecision(4), "number"],
  ];
  const idCount = model?.ids?.id_counts.reduce((sum, count) => sum + count, 0);
  return [
    model?.ids && createText("muted", `The coefficients of ${formatQuantity(idCount, "id")} are not listed.`),
    createTable("coefficients", columns, terms, { getKey: (term) => term.name }),
  ];
}

export function renderRetrains({ retrains, model, retrain: selected }) {
  const columns = [
    ["Snapshot", ({ model, id, snapshot }) => createLink({ model, retrain: id }, snapshot), "text"],
    ["State", (retrain) => createBadge(describeRetrainState(retrain))],
    ["AUC", (retrain) => formatFixed(retrain.gate?.overall.candidate.auc, 3), "number"],
    ["Rounds", (retrain) => retrain.round_count, "number"],
    ["Duration", (retrain) => formatDuration(retrain.age_seconds), "number"],
    ["Submitted (UTC)", (retrain) => formatTime(retrain.submitted_at), "number"],
  ];
  const emptyText = model?.is_deleted ? DELETED_MODEL : "No retrain has been submitted.";
  return createTable("retrains", columns, retrains, { getKey: ({ id }) => id, selectedKey: selected?.id, emptyText });
}

export function renderVersions({ versions, model, modelName }) {
  const columns = [
    ["Version", (version) => [`v${version.version} `, describeOrigin(version)]],
    ["Snapshot", (version) => createLink({ model: modelName, retrain: version.retrain_id }, version.snapshot), "text"],
    ["Coverage", (version) => formatCoverage(version.coverage, version.suspended_sites), "number"],
    ["Published (UTC)", (version) => formatTime(version.committed_at), "number"],
  ];
  const emptyText = model?.is_deleted ? DELETED_MODEL : NO_MODEL;
  return createTable("versions", columns, versions, { getKey: ({ version }) => version, emptyText });
}
