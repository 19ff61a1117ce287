// Numbers as the operator reads them.

/** Scouts take about this long to map one collapse. */
const MIN_GROWTH_DELAY_S = 45;

export function formatLength(metres) {
  return `${metres.toFixed(1)} m`;
}

/** Rounds down, so that a clearance is never overstated. */
export function formatClearance(metres) {
  return formatLength(Math.floor(metres * 10 + 1e-6) / 10);
}

export function formatArea(squareMetres) {
  const maximumFractionDigits = squareMetres < 1 ? 2 : 0;
  return `${squareMetres.toLocaleString("en", { maximumFractionDigits })} m²`;
}

/** Rounds down, so that 100% means all. */
export function formatShare(share) {
  return `${Math.floor(100 * share)}%`;
}

/** Returns m:ss, or h:mm:ss from one hour on. */
export function formatClock(seconds) {
  const parts = [seconds / 3600, (seconds / 60) % 60, seconds % 60].map(Math.floor);
  const [first, ...others] = parts.slice(parts[0] ? 0 : 1);
  return [first, ...others.map((part) => String(part).padStart(2, "0"))].join(":");
}

/** Returns when the changes began, and when they last grew if that was much later. */
export function formatChangeTime(...changes) {
  const firstS = Math.min(...changes.map((change) => change.first_t));
  const lastS = Math.max(...changes.map((change) => change.t));
  const hasGrown = lastS - firstS > MIN_GROWTH_DELAY_S;
  return formatClock(firstS) + (hasGrown ? ` to ${formatClock(lastS)}` : "");
}

export function formatDuration(seconds) {
  if (seconds >= 7200) return `${Math.floor(seconds / 3600)} h`;
  return seconds < 120 ? `${Math.floor(seconds)} s` : `${Math.floor(seconds / 60)} min`;
}

export function formatCount(count, noun) {
  return `${count} ${noun}${count === 1 ? "" : "s"}`;
}

/** Turns ascending floor numbers into "floor 3" or "floors 0–2, 5". */
export function formatFloors(floors) {
  const ranges = [];
  for (const floor of floors) {
    if (ranges.at(-1)?.[1] === floor - 1) ranges.at(-1)[1] = floor;
    else ranges.push([floor, floor]);
  }
  const parts = ranges.map(([first, last]) => (first === last ? first : `${first}–${last}`));
  return `floor${floors.length === 1 ? "" : "s"} ${parts.join(", ")}`;
}
