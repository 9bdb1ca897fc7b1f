// The panels that describe the cluster as it is now. Each takes the view from api.js and returns DOM nodes.

import {
  createBadge,
  createElement,
  createLink,
  createTable,
  createText,
  describeRetrainState,
  limitItems,
} from "./elements.js";
import { formatAge, formatCount, formatOmittedSites, formatPercent, formatQuantity } from "./format.js";
import { describeOrigin } from "./history_panels.js";

function createProblem({ severity, message, cause, actions, model, retrain_id: retrainId }) {
  const parameters = retrainId ? { model, retrain: retrainId } : { model };
  const link = model && createLink(parameters, retrainId ? "Show the retrain" : "Show the model");
  return createElement(
    "div",
    { class: `problem ${severity === "critical" ? "bad" : "warning"}`, "data-key": message },
    createText("", message, " ", link),
    cause && createText("cause", cause),
    actions.map(({ text, command }) => createText("", text, " ", command && createElement("code", {}, command))),
  );
}

function describeHiddenProblems(problems) {
  const criticalCount = problems.filter(({ severity }) => severity === "critical").length;
  return ` (${formatQuantity(problems.length, "further problem")}, ${criticalCount} critical)`;
}

export function renderProblems({ status }) {
  if (status.problems.length === 0) {
    return status.is_ready && createElement("div", { class: "problem good" }, createText("", "No problems."));
  }
  const [problems, button] = limitItems("problems", status.problems, describeHiddenProblems);
  return [problems.map(createProblem), button];
}

function createTile(name, value, detail, color = "") {
  const figure = createElement("strong", { class: color }, value);
  const attributes = { class: "tile", "data-key": name };
  return createElement("div", attributes, createText("muted", name), figure, createText("muted", detail));
}

function createModelTiles({ model, publishedModel, now }) {
  const published = model?.published;
  if (!published) {
    const [detail, color] = model?.is_deleted ? ["the model was deleted", ""] : ["nothing has been published", "warning"];
    return [
      createTile("Model in service", "none", detail, color),
      createTile("Model age", "–", ""),
      createTile("Model coverage", "–", ""),
    ];
  }
  const isCopy = published.origin !== "retrain";
  const publication = `${isCopy ? "copied" : "published"} ${formatAge(now - published.committed_at)} ago`;
  const missingCount = publishedModel.missing_shards.length;
  const omissions = [
    formatOmittedSites(published.suspended_sites),
    missingCount > 0 && `${formatCount(missingCount)} missing`,
  ].filter(Boolean);
  const coverage =
    omissions.length > 0
      ? createLink({ model: model.name, retrain: published.retrain_id }, omissions.join("; "))
      : "nothing is missing";
  return [
    createTile("Model in service", `v${published.version}`, [published.snapshot, " ", describeOrigin(published)]),
    createTile(
      "Model age",
      formatAge(now - published.trained_at),
      [model.is_stale && [createBadge("stale"), " "], isCopy ? publication : "since it was trained"],
      model.is_stale ? "bad" : "",
    ),
    createTile("Model coverage", formatPercent(published.coverage), coverage, omissions.length > 0 ? "warning" : ""),
  ];
}

function createWorkerTile({ workers, disconnected_workers: disconnected, sites }) {
  const responsiveCount = workers.filter((worker) => worker.state === "connected").length;
  const expectedCount = workers.length + disconnected.length;
  const color = responsiveCount === 0 ? "bad" : responsiveCount < expectedCount ? "warning" : "";
  const value = `${formatCount(responsiveCount)} / ${formatCount(expectedCount)}`;
  return createTile("Workers", value, `in ${formatQuantity(sites.length, "site")}`, color);
}

function createReplicaTile({ replicas, leader }) {
  const readyCount = replicas.filter((replica) => replica.is_ready).length;
  const color = readyCount === replicas.length ? "" : 2 * readyCount > replicas.length ? "warning" : "bad";
  const detail = leader ? `led by ${leader}` : "no leader";
  return createTile("Ready replicas", `${readyCount} / ${replicas.length}`, detail, color);
}

function describeNextRetrain({ next_due_at: dueAt, is_paused: isPaused }, now) {
  if (isPaused) return createBadge("paused");
  return dueAt == null ? "on request" : dueAt < now ? "due" : `in ${formatAge(dueAt - now)}`;
}

function createQueueTile({ status, model, now }) {
  const { retrain, queued_retrain_ids: otherIds, running_retrain_ids: runningIds } = status;
  const runningCount = otherIds.filter((id) => runningIds.includes(id)).length;
  const queued = `${runningCount > 0 ? `${runningCount} more running, ` : ""}${otherIds.length - runningCount} queued`;
  if (retrain?.finished_at === null) {
    const link = createLink({ model: retrain.model, retrain: retrain.id }, retrain.snapshot);
    const detail = [link, ` for ${retrain.model}, ${queued}`];
    return createTile("Current retrain", retrain.state, detail, retrain.state === "delayed" ? "bad" : "");
  }
  return createTile("Next retrain", describeNextRetrain(model?.schedule ?? {}, now), queued);
}

// A later retrain that has no result does not hide a rejection or a failure.
function describeRetrains(model) {
  const { name, retrain_id: id, unpublished_retrain_id: unpublishedId } = model;
  if (!id) return "–";
  const createStateLink = (retrain, state) => createLink({ model: name, retrain }, createBadge(state));
  const state = describeRetrainState({ state: model.retrain_state, is_cancelled: model.is_retrain_cancelled });
  const hasEarlierFailure = Boolean(unpublishedId) && (unpublishedId !== id || model.is_retrain_cancelled);
  return [
    hasEarlierFailure && [createStateLink(unpublishedId, model.unpublished_retrain_state), " then "],
    createStateLink(id, state),
  ];
}

function describePublication({ published, is_deleted: isDeleted }) {
  if (!published) return isDeleted ? createBadge("deleted") : "none";
  const omission = formatOmittedSites(published.suspended_sites);
  return [`v${published.version} `, describeOrigin(published), omission && createBadge(omission, "warning")];
}

export function renderModels({ status, modelName, now }) {
  const describeAge = ({ published, is_stale: isStale }) =>
    published ? [isStale && [createBadge("stale"), " "], formatAge(now - published.trained_at)] : "–";
  const columns = [
    ["Model", ({ name }) => createLink({ model: name }, name), "text"],
    ["Retrain", describeRetrains],
    ["In service", describePublication],
    ["Snapshot", ({ published }) => published?.snapshot ?? "–", "text"],
    ["Age", describeAge, "number"],
    ["Next retrain", ({ schedule }) => describeNextRetrain(schedule, now), "number"],
    ["Priority", ({ priority }) => priority, "number"],
  ];
  return createTable("models", columns, status.models, { getKey: ({ name }) => name, selectedKey: modelName });
}

export function renderSummary(view) {
  const clusterTiles = [createWorkerTile(view.status), createReplicaTile(view.status), createQueueTile(view)];
  return [createElement("h2", {}, `Model ${view.modelName}`), createModelTiles(view), clusterTiles];
}

export function renderReplicas({ status }) {
  const describeName = ({ name, url }) =>
    name === status.replica ? name : createElement("a", { href: `${url}/${location.hash}` }, name);
  const describeState = ({ is_ready: isReady, is_reachable: isReachable, reason }) => {
    if (!isReachable) return createBadge("unreachable");
    return isReady ? createBadge("ready") : [createBadge("not ready"), createText("muted", reason)];
  };
  const columns = [
    ["Name", describeName, "text"],
    ["State", describeState, "text"],
    ["Role", (replica) => replica.is_reachable && (replica.is_leader ? createBadge("leader") : "follower")],
    ["Version", (replica) => replica.latest_version ?? "–", "number"],
  ];
  return createTable("replicas", columns, status.replicas, { getKey: (replica) => replica.name });
}
