// Reads everything that the panels show from the HTTP API. Only GET requests are sent.

import { getLimit } from "./limits.js";

const REQUEST_TIMEOUT_SECONDS = 6;
const TREND_LENGTH = 48;
const MAX_LIST_LENGTH = 200;
const DEFAULT_MODEL = "default";

export class AuthenticationError extends Error {}
// Its message continues a sentence that starts with the replica.
export class RequestError extends Error {}

export class ViewReader {
  #token;
  #cache = new Map();
  #usedPaths = new Set();
  #serverTime = 0;

  constructor(token) {
    this.#token = token;
  }

  // Returns null for status 404.
  async #fetchJson(path) {
    let response, text;
    try {
      response = await fetch(`v1/${path}`, {
        headers: { Authorization: `Bearer ${this.#token}` },
        cache: "no-store",
        redirect: "error",
        signal: AbortSignal.timeout(1000 * REQUEST_TIMEOUT_SECONDS),
      });
      text = await response.text();
    } catch (error) {
      const isTimeout = ["TimeoutError", "AbortError"].includes(error.name);
      throw new RequestError(isTimeout ? `did not answer within ${REQUEST_TIMEOUT_SECONDS} s` : "cannot be reached");
    }
    if (response.status === 401 || response.status === 403) throw new AuthenticationError("The token was refused.");
    if (response.status === 404) return null;
    // A proxy's error page is not JSON.
    if (!response.headers.get("Content-Type")?.startsWith("application/json")) {
      throw new RequestError(`is behind a server that answered with status ${response.status}`);
    }
    const body = JSON.parse(text);
    if (!response.ok) throw new RequestError(`cannot answer: ${body.message}`);
    // Ages are measured on the replica's clock, because the browser's may be wrong.
    this.#serverTime = Date.parse(response.headers.get("Date")) / 1000;
    return body;
  }

  // For a body that never changes. It is kept for as long as each refresh uses it.
  async #fetchCached(path) {
    this.#usedPaths.add(path);
    if (!this.#cache.has(path)) this.#cache.set(path, await this.#fetchJson(path));
    return this.#cache.get(path);
  }

  // Returns one version more than the list shows, if there is one.
  async #readVersions({ name, published_version: publishedVersion }) {
    const versions = [];
    for (let before = (publishedVersion ?? 0) + 1; before > 1 && versions.length <= getLimit("versions"); ) {
      const limit = Math.min(MAX_LIST_LENGTH, getLimit("versions") + 1);
      const query = new URLSearchParams({ model: name, published: true, limit, before });
      const page = (await this.#fetchCached(`models?${query}`)).versions;
      versions.push(...page);
      before = page.length < limit ? 0 : page.at(-1).version;
    }
    return versions;
  }

  // Only the first round, which loads the data, the last, and those with moved splits have anything to show.
  async #readSummaries(rounds) {
    const selected = rounds.filter((round, index) => [0, rounds.length - 1].includes(index) || round.moved_split_count);
    return (await Promise.all(selected.map((round) => this.#fetchCached(`rounds/${round.version}`)))).filter(Boolean);
  }

  // `modelName` and `retrainId` come from the address, and may be null or unknown.
  async #readModelView(status, modelName, retrainId) {
    const isValidId = /^[A-Za-z0-9]{1,64}$/.test(retrainId ?? "");
    const selected = isValidId ? await this.#fetchJson(`retrains/${retrainId}`) : null;
    const name = selected?.model ?? modelName ?? DEFAULT_MODEL;
    const model = status.models.find((item) => item.name === name) ?? null;
    const empty = { modelName: name, model, retrainId, retrains: [], versions: [], rounds: [], summaries: [] };
    if (!model) return empty;
    const limit = Math.min(MAX_LIST_LENGTH, Math.max(TREND_LENGTH, getLimit("retrains") + 1));
    const [{ retrains }, versions, publishedModel] = await Promise.all([
      this.#fetchJson(`retrains?${new URLSearchParams({ model: name, limit })}`),
      this.#readVersions(model),
      model.published && this.#fetchCached(`models/${model.published.version}`),
    ]);
    const current = status.retrain?.model === name ? status.retrain : null;
    const running = retrains.findLast(({ id }) => status.running_retrain_ids.includes(id));
    const retrain = retrainId ? selected : (current ?? running ?? retrains[0]);
    const rounds = retrain?.rounds ?? [];
    // The model of the last round is null if that is a checkpoint of an id model.
    const [summaries, lastModel] = await Promise.all([
      this.#readSummaries(rounds),
      rounds.length > 0 ? this.#fetchCached(`models/${rounds.at(-1).version}`) : undefined,
    ]);
    const hasIds = lastModel === null || Boolean(lastModel?.ids);
    return { ...empty, retrains, versions, publishedModel, retrain, rounds, summaries, lastModel, hasIds };
  }

  // If only the status could be read, the view has an `error` in place of the model's fields.
  async readView(modelName, retrainId) {
    const status = await this.#fetchJson("status");
    if (!status) throw new RequestError("is behind a server that answered with status 404");
    const view = { status, now: this.#serverTime };
    if (!status.is_ready) return { ...view, error: new RequestError(`is not ready: ${status.reason}`) };
    this.#usedPaths.clear();
    try {
      Object.assign(view, await this.#readModelView(status, modelName, retrainId));
    } catch (error) {
      if (!(error instanceof RequestError)) throw error;
      return { ...view, error };
    }
    for (const path of this.#cache.keys()) if (!this.#usedPaths.has(path)) this.#cache.delete(path);
    return view;
  }
}
