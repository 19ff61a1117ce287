// The tablet's markers. Concurrent edits give one marker several versions.

import { state } from "./store.js";
import { MARKER_KINDS } from "./views/symbols.js";

/** Returns one marker for each version. */
export function listVersions(marker) {
  return [marker, ...(marker.conflicts ?? []).map((version) => ({ ...marker, ...version }))];
}

export function listAllVersions() {
  return state.status.markers.flatMap(listVersions);
}

export function formatNumber({ number }) {
  return number ?? "(no number)";
}

export function formatLabel(marker) {
  return `${MARKER_KINDS[marker.kind].label} ${formatNumber(marker)}`;
}

/** Returns who wrote the version and when, or "" if an earlier release did. */
export function formatSignature({ author, coauthors, written_at: writtenAt }) {
  const names = coauthors?.length ? `${author} with ${coauthors.join(", ")}` : author;
  return writtenAt ? `${names}, ${writtenAt.slice(0, 16).replace("T", " ")} UTC` : "";
}
