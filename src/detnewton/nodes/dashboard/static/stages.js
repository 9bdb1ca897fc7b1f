// Where a retrain's time went.

import { createBadge, createBar, createElement, createRow, createText } from "./elements.js";
import { formatDuration } from "./format.js";

const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);

// The stages add up to the retrain's age. Saving a round overlaps the next one, so only its remainder counts.
function listStages({ rounds, submitted_at: submittedAt, age_seconds: age, finished_at: finishedAt }) {
  const [first, last] = [rounds[0], rounds.at(-1)];
  const sumTimings = (items, stage) => sumValues(items.map((round) => round.timings[stage] ?? 0));
  // A round of an earlier release has no median.
  const sumMedians = (items) => sumValues(items.map(({ timings }) => timings.median ?? timings.quorum));
  const startSeconds = first.committed_at - submittedAt - first.timings.gather - sumTimings([first], "combine");
  const stages = [
    ["queue and listing", "muted", startSeconds],
    ["loading", "secondary", sumMedians([first])],
    ["computing", "primary", sumMedians(rounds.slice(1))],
    ["waiting for the last workers", "warning", sumTimings(rounds, "gather") - sumMedians(rounds)],
    ["combining", "accent", sumTimings(rounds, "combine")],
    ["unfinished round", "bad", finishedAt === last.committed_at ? 0 : submittedAt + age - last.committed_at],
  ].filter(([, , seconds]) => seconds > 0);
  return [...stages, ["saving and failover", "good", age - sumValues(stages.map(([, , seconds]) => seconds))]];
}

function describeSlowestWorker({ worker, lag_seconds: seconds }) {
  return createText("muted", `Slowest worker: ${worker}, ${formatDuration(seconds)} behind the median.`);
}

export function renderStages(retrain) {
  if (retrain.rounds[0]?.round_number !== 1 || retrain.age_seconds === 0) return false;
  const stages = listStages(retrain).filter(([, , seconds]) => seconds >= 0.0005);
  const createStageBar = ([name, color, seconds]) =>
    createBar(seconds / retrain.age_seconds, { class: color, title: name });
  const createLabel = ([name, color, seconds]) => createBadge(`${name} ${formatDuration(seconds)}`, color);
  return createElement(
    "div",
    { id: "stages", "data-key": "stages" },
    createElement("div", { class: "meter stages" }, stages.map(createStageBar)),
    createRow(stages.map(createLabel)),
    retrain.slowest_worker && describeSlowestWorker(retrain.slowest_worker),
  );
}
