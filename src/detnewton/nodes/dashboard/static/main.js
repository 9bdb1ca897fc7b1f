// Sign-in and the refresh loop. The token is kept in sessionStorage and leaves the tab only in a request header.

import { AuthenticationError, RequestError, ViewReader } from "./api.js";
import * as clusterPanels from "./cluster_panels.js";
import { createElement, createRow, createText } from "./elements.js";
import { formatTime } from "./format.js";
import * as historyPanels from "./history_panels.js";
import { raiseLimit, resetLimit } from "./limits.js";
import { patchChildren } from "./patch.js";
import * as poolPanels from "./pool_panels.js";
import * as retrainPanels from "./retrain_panels.js";

const REFRESH_MILLISECONDS = 1000;
const TOKEN_KEY = "detnewton-token";
// These need only the status, which a replica serves even if it is not ready.
const STATUS_PANELS = {
  problems: clusterPanels.renderProblems,
  sites: poolPanels.renderSites,
  replicas: clusterPanels.renderReplicas,
  workers: poolPanels.renderWorkers,
};
const MODEL_PANELS = {
  models: clusterPanels.renderModels,
  summary: clusterPanels.renderSummary,
  retrain: retrainPanels.renderRetrain,
  gate: retrainPanels.renderGate,
  moves: poolPanels.renderMoves,
  rounds: retrainPanels.renderRounds,
  convergence: retrainPanels.renderConvergence,
  weights: retrainPanels.renderWeights,
  rejections: retrainPanels.renderRejections,
  quality: historyPanels.renderQuality,
  durations: historyPanels.renderDurations,
  coefficients: historyPanels.renderCoefficients,
  retrains: historyPanels.renderRetrains,
  versions: historyPanels.renderVersions,
};
const PANELS = { ...STATUS_PANELS, ...MODEL_PANELS };

const main = document.querySelector("main");
const getElement = (id) => document.getElementById(id);
const getFragmentParameters = () => new URLSearchParams(location.hash.slice(1));

let reader = null;
let lastView = null;
let timer = null;
let refreshNumber = 0;

function updateElement(id, ...content) {
  patchChildren(getElement(id), createElement("div", {}, content));
}

function showPanels(panels, view) {
  for (const id of Object.keys(PANELS)) {
    getElement(id).classList.toggle("outdated", !(id in panels));
    if (id in panels) updateElement(id, panels[id](view));
  }
}

function showError(error, consequence) {
  const { replica, replicas = [] } = lastView?.status ?? {};
  const others = replicas.filter((other) => other.name !== replica && other.is_reachable);
  const links = others.map(({ name, url }) => createElement("a", { href: `${url}/${location.hash}` }, name));
  const cause = error instanceof RequestError ? error.message : "sent an answer that this page cannot show; reload it";
  updateElement(
    "error",
    createText("", `${replica ? `Replica ${replica}` : "This replica"} ${cause}. ${consequence} Retrying.`),
    links.length > 0 && createRow("Open another replica:", links),
  );
}

function showModelSelector({ status, modelName }) {
  const names = [...new Set([...status.models.map((model) => model.name), modelName])];
  updateElement(
    "model",
    names.map((name) => createElement("option", { value: name, "data-key": name }, name)),
  );
  if (getElement("model").value !== modelName) getElement("model").value = modelName;
  getElement("model-field").hidden = false;
}

function showView(view) {
  lastView = view;
  showPanels(view.error ? STATUS_PANELS : PANELS, view);
  updateElement("connection", `${view.status.replica} · ${formatTime(view.now)} UTC`);
  if (view.error) {
    showError(view.error, "The models and the retrains are not current, and the workers may be incomplete.");
  } else {
    updateElement("error");
    showModelSelector(view);
  }
  const problemCount = view.status.problems.length;
  document.title = problemCount > 0 ? `(${problemCount}) detnewton` : "detnewton";
  main.hidden = false;
}

function showFailure(error) {
  if (error instanceof AuthenticationError) {
    setToken(null);
    updateElement("error", error.message);
    return;
  }
  if (!(error instanceof RequestError)) reportError(error);
  showPanels({}, null);
  showError(error, lastView ? `This page is out of date: it shows ${formatTime(lastView.now)} UTC.` : "");
}

async function refreshView() {
  clearTimeout(timer);
  const number = ++refreshNumber;
  if (!reader || document.hidden) return;
  try {
    const parameters = getFragmentParameters();
    const view = await reader.readView(parameters.get("model"), parameters.get("retrain"));
    if (number === refreshNumber) showView(view);
  } catch (error) {
    if (number === refreshNumber) showFailure(error);
  }
  if (number === refreshNumber) timer = setTimeout(refreshView, REFRESH_MILLISECONDS);
}

function setToken(token) {
  if (token) sessionStorage.setItem(TOKEN_KEY, token);
  else sessionStorage.removeItem(TOKEN_KEY);
  reader = token ? new ViewReader(token) : null;
  lastView = null;
  getElement("sign-in").hidden = Boolean(token);
  getElement("sign-out").hidden = !token;
  getElement("token").value = "";
  main.hidden = getElement("model-field").hidden = true;
  for (const id of ["connection", "error", ...Object.keys(PANELS)]) updateElement(id);
  refreshView();
}

// A browser never sends a URL's fragment. The token is removed at once, so that a copied address does not carry it.
function takeFragmentToken() {
  const parameters = getFragmentParameters();
  const token = parameters.get("token");
  parameters.delete("token");
  if (token) history.replaceState(null, "", location.pathname + (parameters.size > 0 ? `#${parameters}` : ""));
  return token;
}

function scrollToSelection() {
  const parameters = getFragmentParameters();
  if (parameters.has("retrain")) getElement("retrain").parentNode.scrollIntoView({ block: "nearest" });
  else if (parameters.has("model")) getElement("summary").scrollIntoView({ block: "nearest" });
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(getElement("token").value.trim());
});
getElement("sign-out").addEventListener("click", () => setToken(null));
getElement("model").addEventListener("change", (event) => {
  location.hash = new URLSearchParams({ model: event.target.value });
});
main.addEventListener("click", ({ target }) => {
  // A link to the current selection causes no `hashchange`.
  if (target.closest("a")?.href === location.href) scrollToSelection();
  if (!target.dataset.list) return;
  (target.dataset.action === "more" ? raiseLimit : resetLimit)(target.dataset.list);
  refreshView();
});
document.addEventListener("visibilitychange", refreshView);
window.addEventListener("hashchange", () => {
  const token = takeFragmentToken();
  if (token) setToken(token);
  else refreshView();
  scrollToSelection();
});
setToken(takeFragmentToken() ?? sessionStorage.getItem(TOKEN_KEY));
