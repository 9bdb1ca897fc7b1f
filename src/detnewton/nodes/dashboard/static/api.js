// Reads everything that the panels show from the HTTP API. Only GET requests are sent.

const REQUEST_TIMEOUT_MILLISECONDS = 10_000;
const RETRAIN_COUNT = 24;

export class AuthenticationError extends Error {}

export class ViewReader {
  #token;
  #cache = new Map();
  #serverTime = 0;
  // The status lists connected workers only, so the site of one that has gone is remembered here.
  #siteByShard = new Map();

  constructor(token) {
    this.#token = token;
  }

  // Returns null for status 404.
  async #fetchJson(path) {
    const response = await fetch(`v1/${path}`, {
      headers: { Authorization: `Bearer ${this.#token}` },
      cache: "no-store",
      redirect: "error",
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS),
    });
    if (response.status === 401 || response.status === 403) throw new AuthenticationError("The token was refused.");
    if (response.status === 404) return null;
    const body = await response.json();
    if (!response.ok) throw new Error(body.message);
    // Ages are measured on the replica's clock, because the browser's may be wrong.
    this.#serverTime = Date.parse(response.headers.get("Date")) / 1000;
    return body;
  }

  // Fetches `path` only if it, or `revision`, differs from the previous call with the same `name`.
  async #fetchChanged(name, path, revision = "") {
    const key = `${path} ${revision}`;
    if (this.#cache.get(name)?.key !== key) this.#cache.set(name, { key, body: await this.#fetchJson(path) });
    return this.#cache.get(name).body;
  }

  async #readHistory(status, retrainId) {
    const published = status.published_version;
    const [{ retrains }, { versions }, model] = await Promise.all([
      this.#fetchJson(`retrains?limit=${RETRAIN_COUNT}`),
      this.#fetchChanged("versions", "models?published=true", published),
      published ? this.#fetchChanged("model", `models/${published}`) : null,
    ]);
    const selected = retrainId ? await this.#fetchJson(`retrains/${encodeURIComponent(retrainId)}`) : null;
    const retrain = selected ?? status.retrain ?? retrains[0] ?? null;
    const rounds = retrain?.rounds ?? [];
    const summary = rounds.length > 0 ? await this.#fetchChanged("summary", `rounds/${rounds.at(-1).version}`) : null;
    return { retrains, versions, model, retrain, rounds, summary, isPinned: selected !== null };
  }

  // A replica that is not ready serves only its status; the view then has no other field.
  async readView(retrainId) {
    const status = await this.#fetchJson("status");
    for (const { shard, site } of status.workers) this.#siteByShard.set(shard, site);
    const history = status.is_ready ? await this.#readHistory(status, retrainId) : {};
    return { status, now: this.#serverTime, siteByShard: this.#siteByShard, ...history };
  }
}
