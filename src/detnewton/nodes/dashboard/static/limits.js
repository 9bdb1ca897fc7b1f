// How many items each list shows. A list's button raises its limit.

const INITIAL_LIMIT = 8;
// A cluster has at most 100 models besides `default`, and the table shows them all.
const INITIAL_LIMITS = { models: Infinity };
const GROWTH_FACTOR = 4;
const limits = new Map();

export const getLimit = (listName) => limits.get(listName) ?? INITIAL_LIMITS[listName] ?? INITIAL_LIMIT;
export const raiseLimit = (listName) => limits.set(listName, GROWTH_FACTOR * getLimit(listName));
export const resetLimit = (listName) => limits.delete(listName);
export const isLimitRaised = (listName) => limits.has(listName);
