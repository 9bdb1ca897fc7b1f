# Metrics, alerts and the dashboard

## Gauges at scrape time

Gauges that are set when an event happens go stale on a replica that has lost the leadership: it would export "delayed"
until it leads again. So gauges are computed at each scrape from what the replica can confirm, and are absent otherwise.
Only counters and histograms are kept in the process. Shard names are never labels; 4,000 workers would multiply every
series, and the dashboard and `status` list them anyway.

The retrain's age was at first exported only with the leader's live progress. A retrain that waits for its snapshot has
none, so the deadline alert could not fire for the most ordinary kind of lateness. The age is now exported by itself.

## Alerts

- A weight collapse cannot be read from the effective sample size alone, because tempering holds that above a floor. It
  shows as an exponent near 0, so the rule tests both.
- "Rejected" and "failed" use the stored state of the last retrain, not a counter's increase. The counter lives in a
  leader that may have died before the next scrape, and the alert should last until someone acts.
- A site that loses its last worker loses its series, and `x < 0.95 * max_over_time(x)` is then empty. The same holds for
  ready replicas when none answers. Both rules add an explicit zero, and have a unit test for that case.

Beyond the rule tests, Prometheus 2.42 scraped a 3-replica TLS cluster with `deploy/prometheus.yml`. An hour with a tenth
of its clicks fired the rejection alert, `model override` cleared it, and a killed worker made the delay and lost-worker
alerts pending.

## The dashboard's token

| Option | Why not |
|---|---|
| Query parameter | Reaches proxies and access logs |
| Cookie | The API would need protection against cross-site requests, and cookies are shared between ports |
| HTTP basic authentication | The browser attaches it by itself, with the same problem, and there is no way to sign out |
| Server-rendered pages | Needs one of the above, and every name must be escaped correctly |

The page is static and public, and calls the API with a bearer header from session storage. It therefore shows nothing
that the reader token cannot already read. Names become text nodes, and the content security policy requires Trusted
Types with no policy, so a later `innerHTML` assignment fails in the browser instead of opening a hole. The charts are
under 100 lines of SVG code; a chart library would have to be vendored and exempted from that policy.

The page polls every 2 s rather than long-polling, since most of what it shows (ages, replica health) changes without a
new version. It fetches a model or a round summary only when its version changes, and stops while its tab is hidden.
