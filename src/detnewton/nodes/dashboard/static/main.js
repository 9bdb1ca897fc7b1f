// Sign-in and the refresh loop. The token is kept in sessionStorage and leaves the tab only in a request header.

import { AuthenticationError, ViewReader } from "./api.js";
import * as clusterPanels from "./cluster_panels.js";
import { createElement } from "./elements.js";
import { formatTime } from "./format.js";
import * as retrainPanels from "./retrain_panels.js";

const REFRESH_MILLISECONDS = 2000;
const TOKEN_KEY = "detnewton-token";
const PANELS = {
  summary: clusterPanels.renderSummary,
  retrain: retrainPanels.renderRetrain,
  convergence: retrainPanels.renderConvergence,
  weights: retrainPanels.renderWeights,
  durations: clusterPanels.renderDurations,
  rounds: retrainPanels.renderRounds,
  sites: retrainPanels.renderSites,
  gate: retrainPanels.renderGate,
  replicas: clusterPanels.renderReplicas,
  rejections: retrainPanels.renderRejections,
  coefficients: clusterPanels.renderCoefficients,
  retrains: clusterPanels.renderRetrains,
  versions: clusterPanels.renderVersions,
};

const main = document.querySelector("main");
const getElement = (id) => document.getElementById(id);
const getFragmentParameter = (name) => new URLSearchParams(location.hash.slice(1)).get(name);

let reader = null;
let timer = null;
let refreshNumber = 0;

// Unchanged content is left in place, which preserves a text selection and the keyboard focus.
function updatePanel(id, content) {
  const panel = createElement("div", { id }, content);
  if (!panel.isEqualNode(getElement(id))) getElement(id).replaceWith(panel);
}

function showProblem(message) {
  getElement("problem").textContent = message;
  getElement("problem").hidden = !message;
  main.classList.toggle("stale", Boolean(message));
}

function showView(view) {
  const { replica, is_ready: isReady, reason } = view.status;
  for (const id of isReady ? Object.keys(PANELS) : ["replicas"]) updatePanel(id, PANELS[id](view));
  getElement("connection").textContent = `${replica} · ${formatTime(view.now)} UTC`;
  showProblem(isReady ? "" : `Replica ${replica} is not ready: ${reason}. Only the replica table is current.`);
  main.hidden = false;
}

async function refreshView() {
  clearTimeout(timer);
  const number = ++refreshNumber;
  if (!reader || document.hidden) return;
  try {
    const view = await reader.readView(getFragmentParameter("retrain"));
    if (number === refreshNumber) showView(view);
  } catch (error) {
    if (number !== refreshNumber) return;
    const isRefused = error instanceof AuthenticationError;
    if (isRefused) setToken(null);
    showProblem(isRefused ? error.message : `The view is out of date: ${error.message}. Retrying.`);
  }
  if (number === refreshNumber) timer = setTimeout(refreshView, REFRESH_MILLISECONDS);
}

function setToken(token) {
  if (token) sessionStorage.setItem(TOKEN_KEY, token);
  else sessionStorage.removeItem(TOKEN_KEY);
  reader = token ? new ViewReader(token) : null;
  getElement("sign-in").hidden = Boolean(token);
  getElement("sign-out").hidden = !token;
  getElement("token").value = "";
  getElement("connection").textContent = "";
  main.hidden = true;
  showProblem("");
  refreshView();
}

// A browser never sends a URL's fragment. It is removed at once, so that a copied address does not carry the token.
function takeFragmentToken() {
  const token = getFragmentParameter("token");
  if (token) history.replaceState(null, "", location.pathname);
  return token;
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(getElement("token").value.trim());
});
getElement("sign-out").addEventListener("click", () => setToken(null));
document.addEventListener("visibilitychange", refreshView);
window.addEventListener("hashchange", () => {
  const token = takeFragmentToken();
  if (token) setToken(token);
  else refreshView();
  window.scrollTo(0, 0);
});
setToken(takeFragmentToken() ?? sessionStorage.getItem(TOKEN_KEY));
