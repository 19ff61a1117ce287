// Numbers as the operator reads them.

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

export function formatClock(seconds) {
  return `${Math.floor(seconds / 60)}:${String(Math.floor(seconds % 60)).padStart(2, "0")}`;
}

export function formatDuration(seconds) {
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
