// Number and time formats. A null or undefined value is shown as a dash.

const allowMissing =
  (format) =>
  (value, ...options) =>
    value == null ? "–" : format(value, ...options);

export const formatCount = allowMissing((value) => value.toLocaleString("en-US"));
export const formatFixed = allowMissing((value, digitCount) => value.toFixed(digitCount));
export const formatPrecise = allowMissing((value, digitCount) => value.toPrecision(digitCount));
export const formatExponential = allowMissing((value) => value.toExponential(1));
export const formatTime = allowMissing((seconds) =>
  new Date(seconds * 1000).toISOString().slice(0, 19).replace("T", " "),
);

// Rounds down, so that incomplete coverage never reads as 100%.
export const formatPercent = allowMissing((share) => `${Math.floor(share * 1000 + 1e-9) / 10}%`);

// Coverage is a share of the rows of the sites that were not suspended.
export const formatOmittedSites = (sites = []) => (sites.length > 0 ? ` without ${sites.join(", ")}` : "");
export const formatCoverage = (share, suspendedSites) => formatPercent(share) + formatOmittedSites(suspendedSites);

export const formatDuration = allowMissing((seconds) => {
  if (seconds < 1) return `${Math.round(Math.max(0, seconds) * 1000)} ms`;
  if (seconds < 100) return `${seconds.toFixed(1)} s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min`;
  if (seconds < 172_800) return `${(seconds / 3600).toFixed(1)} h`;
  return `${(seconds / 86_400).toFixed(1)} days`;
});

export const formatBytes = allowMissing((byteCount) => {
  const exponent = Math.min(3, Math.floor(Math.log10(Math.max(1, byteCount)) / 3));
  return `${Number((byteCount / 1000 ** exponent).toPrecision(3))} ${["B", "kB", "MB", "GB"][exponent]}`;
});

export const formatAge = allowMissing((seconds) =>
  seconds < 100 ? `${Math.max(0, Math.round(seconds))} s` : formatDuration(seconds),
);

export const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
