"""P2 and P4: what readers see of versions."""

from acceptance.record import FINAL_CLIENT, Exchange
from acceptance.rules.history import Checks, History, VersionTimeline

DOCUMENTED_ERRORS = {
    400: "invalid_request",
    401: "unauthenticated",
    403: "forbidden",
    404: "not_found",
    405: "method_not_allowed",
    409: "conflict",
    413: "too_large",
    503: "unavailable",
}


def build_timelines(history: History) -> dict[str, VersionTimeline]:
    """Return each channel's timeline, and that of all saved versions. A renewal is in no channel.

    Models, rounds and retrain statuses all prove that a version exists.
    """
    publications = history.select("GET", "/v1/models/published") + history.select("POST", "/v1/.*/(revert|override)")
    published = [(exchange.end, exchange.answer["version"]) for exchange in publications]
    published += [
        (exchange.end, status["version"]) for exchange, status in history.statuses if status["state"] == "published"
    ]
    answers = history.model_answers + history.select("GET", r"/v1/rounds/\d+")
    saved = [(exchange.end, exchange.answer["version"]) for exchange in answers]
    saved += [(exchange.end, entry["version"]) for exchange, status in history.statuses for entry in status["rounds"]]
    latest = [(time, version) for time, version in published + saved if version not in history.renewals]
    observations = {"published": published, "latest": latest, "saved": published + saved}
    return {name: VersionTimeline(items) for name, items in observations.items()}


def check_immutability(history: History) -> Checks:
    """A version has one model and one round summary, byte for byte, on every replica and at all times."""
    for answers in (history.model_answers, history.select("GET", r"/v1/rounds/\d+")):
        first_answers: dict[int, Exchange] = {}
        for exchange in answers:
            first = first_answers.setdefault(exchange.answer["version"], exchange)
            yield exchange.text == first.text, (first, exchange)


def check_durability(history: History) -> Checks:
    """No replica denies a version that a client has seen, and in the end every replica serves all of them."""
    timeline = build_timelines(history)["saved"]
    final_reads = set()
    for exchange in history.select("GET", r"/v1/models/\d+", (200, 404)):
        version = int(exchange.path.rpartition("/")[2])
        if exchange.status == 404:
            yield version > timeline.get_version_before(exchange.start), exchange
        elif exchange.client == FINAL_CLIENT and exchange.answer["version"] == version:
            final_reads.add((exchange.replica, version))
    for version in range(1, timeline.get_version_before(float("inf")) + 1):
        for replica in history.record.replicas:
            yield (replica, version) in final_reads, f"{replica} did not serve version {version} in the end"


def check_sequence(history: History) -> Checks:
    """The listed versions and the renewals, which are not listed, have no gap."""
    for index, version in enumerate(sorted([*history.entries, *history.renewals]), 1):
        yield version == index, f"entry {index} of the version history has version {version}"


def check_read_order(history: History) -> Checks:
    """No answer is older than one that any client had from any replica before the request was sent."""
    timelines = build_timelines(history)
    for channel in ("published", "latest"):
        for exchange in history.select("GET", f"/v1/models/{channel}", (200, 204, 404)):
            known_version = timelines[channel].get_version_before(exchange.start)
            after = exchange.query.get("after", 0)
            if exchange.status == 200:
                version = exchange.answer["version"]
                holds = version >= max(known_version, after + 1) and version not in history.renewals
                yield holds, (known_version, exchange)
            else:
                yield known_version <= after, (known_version, exchange)


def check_majority(history: History) -> Checks:
    """While a majority is stopped, no replica confirms a read of a channel, a write or its own readiness."""
    record = history.record
    stop_kinds = ("kill", "pause", "empty_disk", "old_disk", "corrupt_disk")
    faults = [fault for fault in record.faults if fault.role == "replica" and fault.kind in stop_kinds]
    for exchange in history.requests:
        if exchange.method != "GET" or exchange.path in ("/v1/models/published", "/v1/models/latest", "/readyz"):
            stopped = {fault.node for fault in faults if fault.start < exchange.start and exchange.end < fault.end}
            if 2 * len(stopped) > len(record.replicas):
                yield exchange.status in (None, 503), exchange


def check_statuses(history: History) -> Checks:
    """Every answer has a documented status other than 500, and an error has the documented body."""
    for exchange in history.requests:
        if exchange.status not in (None, 200, 204) and exchange.path != "/readyz":
            yield exchange.answer.get("error", "") == DOCUMENTED_ERRORS.get(exchange.status), exchange
